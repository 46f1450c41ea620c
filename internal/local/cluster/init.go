package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

// DefaultBasePort leaves room for 3,000 nodes below port 16384, clear of the
// ports that systems hand to outgoing connections.
const DefaultBasePort = 10000

// portsPerNode is one for clients and the next for peers.
const portsPerNode = 2

// Spec describes a cluster to make.
type Spec struct {
	Nodes int
	// Hosts are names or addresses, and get the nodes in turn. With none, all run on loopback.
	Hosts []string
	// BasePort is the first of two ports for each node. Zero means DefaultBasePort.
	BasePort int
	// Mirrors gives each node a mirror, which takes two more ports, and is in the charter.
	Mirrors bool
	// Unadmitted leaves the mirrors out of the charter, and gives them no URL, so that release 0.2.0 can run them.
	Unadmitted bool
	// PartTime is how many of the nodes, counted from the last, have that mark.
	PartTime int
	Shelving
	// Adjust, if set, may change each node's settings. Calls for different nodes overlap.
	Adjust func(node int, s *config.Settings)
}

// Init writes a new cluster into dir.
func Init(dir string, spec Spec) (*Cluster, error) {
	spec.BasePort = cmp.Or(spec.BasePort, DefaultBasePort)
	if err := spec.Check(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, ListFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a cluster: start it with `cluster up`, or choose another folder", dir)
	}
	c := &Cluster{Nodes: make([]Node, spec.Nodes)}
	founders := make([]steward.Card, spec.Nodes)
	err := forEach(spec.Nodes, func(i int) (err error) {
		node, settings := spec.layOut(i)
		founders[i] = steward.Card{Archive: node.Archive, Addr: node.PeerAddr, PartTime: i >= spec.Nodes-spec.PartTime}
		founders[i].Key, node.Token, err = config.Create(filepath.Join(dir, node.Dir), settings)
		if err == nil && spec.Mirrors {
			err = spec.addMirror(dir, i, &node, &founders[i], settings)
		}
		if err == nil {
			err = spec.addShelves(dir, i, &node, &founders[i])
		}
		c.Nodes[i] = node
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := c.found(dir, founders); err != nil {
		return nil, err
	}
	list, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return nil, err
	}
	// Last, since it marks the folder as finished.
	if err := vfs.WriteFile(vfs.OS(dir), ListFile, append(list, '\n')); err != nil {
		return nil, err
	}
	return Load(dir)
}

// Check returns an error for a cluster that cannot be made.
func (s Spec) Check() error {
	if s.Nodes < 1 {
		return fmt.Errorf("a cluster needs at least one node, not %d", s.Nodes)
	}
	if s.PartTime < 0 || s.PartTime > s.Nodes {
		return fmt.Errorf("%d of %d nodes cannot be part-time", s.PartTime, s.Nodes)
	}
	if err := s.checkShelves(); err != nil {
		return err
	}
	if s.BasePort < 1 || s.Nodes > 1<<16 || s.ports() > 1<<16-s.BasePort {
		return fmt.Errorf("%d nodes from base port %d do not fit under port 65536, at two ports each", s.Nodes, s.BasePort)
	}
	for _, host := range s.Hosts {
		addr := net.JoinHostPort(host, "1")
		if roster.CheckAddr(addr) != nil || addr[0] == '[' && net.ParseIP(host) == nil {
			return fmt.Errorf("host %q must be a name or an address that other machines can reach, without a port", host)
		}
	}
	return nil
}

// addresses returns those of the ith process, for clients and for peers. It runs on the host whose turn it is.
func (s Spec) addresses(i, turn int) (addr, peerAddr string) {
	host, peerHost := "127.0.0.1", "127.0.0.1"
	if len(s.Hosts) > 0 {
		host = s.Hosts[turn%len(s.Hosts)]
		peerHost = host
	} else if runtime.GOOS == "linux" {
		// An address for each node lets a firewall rule cut any two apart.
		peerHost = fmt.Sprintf("127.77.%d.%d", i/250, i%250+1)
	}
	port := s.BasePort + portsPerNode*i
	return net.JoinHostPort(host, strconv.Itoa(port)), net.JoinHostPort(peerHost, strconv.Itoa(port+1))
}

func (s Spec) layOut(i int) (Node, config.Settings) {
	addr, peerAddr := s.addresses(i, i)
	archive := fmt.Sprintf("a%04d", i)

	settings := config.Defaults()
	settings.Archive, settings.Public = archive, true
	settings.Listen, settings.PeerListen = config.ListenFor(addr), config.ListenFor(peerAddr)
	if s.Adjust != nil {
		s.Adjust(i, &settings)
	}
	return Node{Archive: archive, URL: "http://" + addr, PeerAddr: peerAddr, Dir: archive}, settings
}

func (c *Cluster) found(dir string, founders []steward.Card) error {
	if _, err := steward.Init(dir); err != nil {
		return err
	}
	book, err := steward.Found(dir, "cluster", nil, founders)
	if err != nil {
		return err
	}
	file := book.File()
	return forEach(len(c.Nodes), func(i int) error {
		return vfs.WriteFile(vfs.OS(filepath.Join(dir, c.Nodes[i].Dir)), config.RosterFile, file)
	})
}

// forEach runs do for 0 to n-1, a few dozen at a time, and returns the first error.
func forEach(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
