package cluster

import (
	"net"
	"path/filepath"
	"slices"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

// ports returns how many ports the cluster takes. The mirrors' and the shelves' follow the nodes', two for each as well.
func (s Spec) ports() int { return portsPerNode * (s.heads() + s.shelvesBefore(s.Nodes)) }

// heads returns how many nodes and mirrors the cluster has.
func (s Spec) heads() int {
	if s.Mirrors {
		return 2 * s.Nodes
	}
	return s.Nodes
}

// addMirror gives node i a mirror, on the host after its own. If there is a host for every process, none shares one.
func (s Spec) addMirror(dir string, i int, node *Node, card *steward.Card, settings config.Settings) (err error) {
	turn := i + 1
	if len(s.Hosts) >= 2*s.Nodes {
		turn = s.Nodes + i
	}
	statusAddr, addr := s.addresses(s.Nodes+i, turn)
	node.MirrorDir, node.MirrorAddr, settings.Mirror = node.Dir+"-mirror", addr, addr
	mirror := config.Mirror{Archive: node.Archive, Listen: config.ListenFor(addr), NodeKey: config.PublicKey(card.Key), Public: settings.Public, Places: settings.Places, Thesaurus: settings.Thesaurus}
	if !s.Unadmitted {
		node.MirrorURL, mirror.ClientListen = "http://"+statusAddr, config.ListenFor(statusAddr)
	}
	if settings.MirrorKey, err = config.CreateMirror(filepath.Join(dir, node.MirrorDir), mirror); err != nil {
		return err
	}
	if !s.Unadmitted {
		card.Mirror = roster.Mirror{Key: settings.MirrorKey.Key(), Addr: addr}
	}
	return config.SaveSettings(filepath.Join(dir, node.Dir), settings)
}

// Mirrors returns the mirrors on host, or all of them if host is empty, in the
// form that Up and Down take.
func (c *Cluster) Mirrors(host string) []Node {
	var mirrors []Node
	for _, n := range c.Nodes {
		if at, _, err := net.SplitHostPort(n.MirrorAddr); err == nil && (host == "" || at == host) {
			mirrors = append(mirrors, Node{Archive: "the mirror of " + n.Archive, Dir: n.MirrorDir, URL: n.MirrorURL, PeerAddr: n.MirrorAddr})
		}
	}
	return mirrors
}

// Processes returns all the shelves, mirrors and nodes.
func (c *Cluster) Processes() []Node { return slices.Concat(c.Shelves(""), c.Mirrors(""), c.Nodes) }

// listens returns the addresses that the node, mirror or shelf in dir listens on.
func listens(dir string) ([]string, error) {
	unset := func(addr string) bool { return addr == "" }
	if config.IsShelf(dir) {
		s, err := config.LoadShelf(dir)
		return slices.DeleteFunc([]string{s.Listen, s.StatusListen}, unset), err
	}
	if config.IsMirror(dir) {
		m, err := config.LoadMirror(dir)
		return slices.DeleteFunc([]string{m.Listen, m.Clients()}, unset), err
	}
	settings, err := config.LoadSettings(dir)
	return []string{settings.Listen, settings.PeerListen}, err
}

// whyNotMirroring counts a mirror that has no URL as ready once it runs. Its node says the rest.
func whyNotMirroring(dir string) string {
	if pid, _ := config.Running(dir); pid == 0 {
		return "starting"
	}
	return ""
}
