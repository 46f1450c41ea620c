package cluster

import (
	"cmp"
	"fmt"
	"net/url"
	"path/filepath"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/shelver"
)

// Shelf is one shelf of a node's archive.
type Shelf struct {
	// Dir is relative to the cluster's folder.
	Dir string `json:"dir"`
	// URL serves its /readyz and /metrics, and Addr is where its archive reaches it.
	URL  string `json:"url"`
	Addr string `json:"addr"`
}

// Shelving is the part of a Spec that gives archives shelves.
type Shelving struct {
	// Shelves says how many each of the first archives has. Each takes two more ports.
	Shelves []int
	// HeadRecords, if it is not nil, and Copies, if it is not zero, are as in shelver.Settings.
	HeadRecords *int64
	Copies      int
}

// shelvesBefore returns how many shelves the archives before the i'th have.
func (s Shelving) shelvesBefore(i int) (n int) {
	for _, shelves := range s.Shelves[:min(i, len(s.Shelves))] {
		n += shelves
	}
	return n
}

func (s Shelving) settings() shelver.Settings {
	return shelver.Settings{HeadRecords: *cmp.Or(s.HeadRecords, new(int64(shelver.DefaultHeadRecords))), Copies: cmp.Or(s.Copies, shelver.DefaultCopies)}
}

func (s Spec) checkShelves() error {
	settings := s.settings()
	if len(s.Shelves) > s.Nodes {
		return fmt.Errorf("shelves are given for %d archives, and there are only %d", len(s.Shelves), s.Nodes)
	}
	if err := settings.Check(); err != nil {
		return err
	}
	for _, n := range s.Shelves {
		if n < 0 || n > 1<<15 {
			return fmt.Errorf("an archive cannot have %d shelves", n)
		}
		if n > 0 && n < settings.Copies {
			return fmt.Errorf("each segment is to be on %d shelves, so an archive needs that many: give it more, or lower --shelf-copies", settings.Copies)
		}
	}
	return nil
}

// addShelves gives node i its shelves, on the hosts that follow those of all the nodes and mirrors.
func (s Spec) addShelves(dir string, i int, node *Node, card *steward.Card) error {
	settings := s.settings()
	for n := s.shelvesBefore(i); n < s.shelvesBefore(i+1); n++ {
		statusAddr, addr := s.addresses(s.heads()+n, s.heads()+n)
		shelf := Shelf{Dir: fmt.Sprintf("%s-shelf%02d", node.Dir, len(node.Shelves)), URL: "http://" + statusAddr, Addr: addr}
		cfg := config.Shelf{Archive: node.Archive, Listen: config.ListenFor(addr), StatusListen: config.ListenFor(statusAddr), NodeKey: config.PublicKey(card.Key)}
		copy(cfg.MirrorKey[:], card.Mirror.Key)
		key, err := config.CreateShelf(filepath.Join(dir, shelf.Dir), cfg)
		if err != nil {
			return err
		}
		node.Shelves, settings.Shelves = append(node.Shelves, shelf), append(settings.Shelves, shelver.Listed{Addr: addr, Key: layout.Key(key)})
	}
	if node.Shelves == nil {
		return nil
	}
	return settings.Save(vfs.OS(filepath.Join(dir, node.Dir)))
}

// Shelves returns the shelves on host, or all of them if host is empty, in the form that Up and Down take.
func (c *Cluster) Shelves(host string) (shelves []Node) {
	for _, n := range c.Nodes {
		for i, s := range n.Shelves {
			if u, err := url.Parse(s.URL); host == "" || err == nil && u.Hostname() == host {
				shelves = append(shelves, Node{Archive: fmt.Sprintf("shelf %d of %s", i, n.Archive), Dir: s.Dir, URL: s.URL, PeerAddr: s.Addr})
			}
		}
	}
	return shelves
}
