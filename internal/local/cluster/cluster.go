// Package cluster lays out test networks, and starts and stops their nodes as
// processes of their own. A cluster's folder holds:
//
//	cluster.json  where each node is, with its write token
//	steward.key   with roster.pem, makes it the folder of the alliance's steward
//	a0000, ...    a folder for each node, mirror and shelf
//
// Nothing in it names its own path, so it can be copied to other machines.
package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
)

// ListFile is the name of the list of nodes in a cluster's folder.
const ListFile = "cluster.json"

// ErrNoCluster reports a folder in which Init has not run.
var ErrNoCluster = errors.New("holds no cluster")

// Cluster is the content of cluster.json, and where it was found.
type Cluster struct {
	Nodes []Node `json:"nodes"`
	// Dir is absolute.
	Dir string `json:"-"`
}

// Node is one member of a cluster.
type Node struct {
	Archive  string `json:"archive"`
	URL      string `json:"url"`
	PeerAddr string `json:"peer_addr"`
	Token    string `json:"token"`
	// Dir is relative to the cluster's folder.
	Dir string `json:"dir"`
	// MirrorDir, which is relative too, and MirrorAddr are set if the node has a mirror. MirrorURL serves its /readyz and /metrics.
	MirrorDir  string  `json:"mirror_dir,omitzero"`
	MirrorAddr string  `json:"mirror_addr,omitzero"`
	MirrorURL  string  `json:"mirror_url,omitzero"`
	Shelves    []Shelf `json:"shelves,omitzero"`
}

// Load reads the cluster in dir.
func Load(dir string) (*Cluster, error) {
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, ListFile)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w: it has no %s", dir, ErrNoCluster, ListFile)
	}
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: absolute}
	if err := json.Unmarshal(file, c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// NodeDir returns the absolute path of a node's folder.
func (c *Cluster) NodeDir(n Node) string { return filepath.Join(c.Dir, n.Dir) }

// On returns the nodes that were dealt to host, or all of them if host is empty. A host may have only mirrors or shelves.
func (c *Cluster) On(host string) ([]Node, error) {
	var nodes []Node
	for _, n := range c.Nodes {
		if u, err := url.Parse(n.URL); host == "" || err == nil && u.Hostname() == host {
			nodes = append(nodes, n)
		}
	}
	if len(nodes)+len(c.Mirrors(host))+len(c.Shelves(host)) == 0 {
		return nil, fmt.Errorf("no node is on the host %q: give it as it was given to `cluster init --hosts`", host)
	}
	return nodes, nil
}
