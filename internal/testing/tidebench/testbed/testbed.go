// Package testbed reads a cluster's folder, and keeps there what later runs need to know: the corpus that was
// loaded and every write made since.
package testbed

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/adopter"
)

// Node is one entry of cluster.json. Its place in the list is its archive's number in the corpus.
type Node struct {
	Archive, URL, Token, Dir string
	MirrorURL                string `json:"mirror_url"`
	MirrorDir                string `json:"mirror_dir"`
	Shelves                  []Node // each has only its URL and Dir
}

// Host returns the host that the node's URL names, or "" if that is not valid.
func (n Node) Host() string {
	address, err := url.Parse(n.URL)
	if err != nil {
		return ""
	}
	return address.Hostname()
}

// MirrorHost is Host for the node's mirror.
func (n Node) MirrorHost() string { return Node{URL: n.MirrorURL}.Host() }

// Cluster is a folder with a cluster.json.
type Cluster struct {
	Engine string // empty for Tidewater
	Nodes  []Node
	// ShelfCopies is how many shelves have each segment, if whoever opened the cluster knows.
	ShelfCopies int `json:"-"`
	dir         string
}

// Open reads the cluster.json of a folder.
func Open(dir string) (*Cluster, error) {
	c := &Cluster{dir: dir}
	if err := readJSON(filepath.Join(dir, "cluster.json"), c); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; `tidewater cluster up --dir %s` makes a cluster", err, dir)
	} else if err != nil {
		return nil, err
	}
	if len(c.Nodes) == 0 {
		return nil, fmt.Errorf("the cluster.json in %s lists no nodes", dir)
	}
	return c, nil
}

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// Archives returns the archives' names.
func (c *Cluster) Archives() []string {
	names := make([]string, len(c.Nodes))
	for i, node := range c.Nodes {
		names[i] = node.Archive
	}
	return names
}

// DataDir returns the data folder of a node or a shelf.
func (c *Cluster) DataDir(n Node) string { return filepath.Join(c.dir, n.Dir, "data") }

// OfferDir returns the folder from which a node takes finished segments.
func (c *Cluster) OfferDir(n Node) string { return filepath.Join(c.dir, n.Dir, adopter.Folder) }

// Path returns the place of one of the kit's own files.
func (c *Cluster) Path(name string) string { return filepath.Join(c.dir, "bench", name) }

const corpusFile = "corpus.json"

// contents is the corpus that a cluster holds.
type contents struct {
	corpus.Spec
	Load
}

// Load says how the loading of a corpus ended.
type Load struct {
	Loaded   time.Time `json:"loaded"`
	Unloaded []int     `json:"unloaded,omitempty"` // archives that may lack records, as their machines were lost or late
}

// Corpus returns the corpus that SetCorpus named, and how its loading ended.
func (c *Cluster) Corpus() (_ *corpus.Corpus, loaded Load, err error) {
	var spec contents
	if err := readJSON(c.Path(corpusFile), &spec); errors.Is(err, fs.ErrNotExist) {
		return nil, loaded, fmt.Errorf("%w; run `tidebench load` first", err)
	} else if err != nil {
		return nil, loaded, err
	}
	if spec.Archives != len(c.Nodes) {
		return nil, loaded, fmt.Errorf("%s is for %d nodes, but the cluster has %d", c.Path(corpusFile), spec.Archives, len(c.Nodes))
	}
	generated, err := corpus.New(spec.Spec)
	return generated, spec.Load, err
}

// SetCorpus notes a corpus as its loading starts and ends. A load may be repeated, but the oracle could not
// account for one corpus over another, nor for a load that undoes later writes.
func (c *Cluster) SetCorpus(spec corpus.Spec) error {
	spec.Name = cmp.Or(spec.Name, corpus.Standard)
	before := corpus.Spec{Name: corpus.Standard} // for a file that names none
	if err := readJSON(c.Path(corpusFile), &before); errors.Is(err, fs.ErrNotExist) {
		before = spec
	} else if err != nil {
		return err
	}
	ledgers, err := c.ledgers()
	if err != nil {
		return err
	}
	if before != spec || len(ledgers) > 0 {
		return fmt.Errorf("the cluster holds %d %s records of seed %d and the writes of %d runs; load a new one, or remove %s if you have emptied it",
			before.Records, before.Name, before.Seed, len(ledgers), c.Path(""))
	}
	return c.SetLoaded(spec, Load{Loaded: time.Now()})
}

// SetLoaded notes how a load ended, which may have been on other machines.
func (c *Cluster) SetLoaded(spec corpus.Spec, load Load) error {
	data, err := json.Marshal(contents{spec, load})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Path(""), 0o750); err != nil {
		return err
	}
	return os.WriteFile(c.Path(corpusFile), data, 0o600)
}
