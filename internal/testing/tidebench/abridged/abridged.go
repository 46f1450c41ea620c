// Package abridged makes a large corpus fit in one process. Each archive gets a real store, with only the records that it
// could return for one of a fixed list of searches. The rest of its records become summaries, which its publisher reads
// as if they were further segments. So manifests, proofs and pages are those of the whole corpus, and only counts are smaller.
package abridged

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/testing/tidebench/mix"
)

// Start is when writes begin, in microseconds since 1970: five days after the loaded records end.
const Start = (corpus.Present + 5*corpus.Day) * 1e6

// The names in a corpus's folder, and in each archive's within it.
const (
	specFile = "corpus.json" // written last
	dataDir  = "data"        // a node's data folder
	restDir  = "rest"        // the summaries of the records that the store lacks
	heldFile = "held"        // the indexes of those that it has
)

// Spec names an abridged corpus.
type Spec struct {
	Corpus corpus.Spec `json:"corpus"`
	// The stores can answer the first Searches of this Mix. With no Mix it is the corpus's own.
	Mix      string `json:"mix"`
	Searches int    `json:"searches"`
}

// Corpus is an abridged corpus in a folder, which it never changes. It is safe for concurrent use.
type Corpus struct {
	*corpus.Corpus
	Mix      *mix.Mix
	MixName  string
	Searches int
	Archives []Archive

	mappings []vfs.Mapping
}

// Archive is one member's part.
type Archive struct {
	Name string
	// Data is the data folder of a node that has never run. It is for reading.
	Data vfs.FS

	held    roaring64.Bitmap
	rest    []summary.Source
	lacking int64 // the records in rest
}

func newCorpus(spec Spec, dir string) (_ *Corpus, err error) {
	c := &Corpus{Searches: spec.Searches}
	if c.Corpus, err = corpus.New(spec.Corpus); err != nil {
		return nil, err
	}
	c.MixName = cmp.Or(spec.Mix, c.Name)
	if c.Mix, err = mix.New(c.Corpus, c.MixName, c.Seed); err != nil {
		return nil, err
	}
	if spec.Searches < 1 {
		return nil, errors.New("there must be at least one search")
	}
	c.Archives = make([]Archive, len(c.Members))
	for i := range c.Archives {
		name := fmt.Sprintf("a%04d", i)
		c.Archives[i].Name, c.Archives[i].Data = name, vfs.OS(filepath.Join(dir, name, dataDir))
	}
	return c, nil
}

// ErrNone means that a folder holds no finished corpus.
var ErrNone = errors.New("no abridged corpus is there")

// Open reads the corpus that Make left in dir.
func Open(dir string) (*Corpus, error) {
	var spec Spec
	folder := vfs.OS(dir)
	text, err := vfs.ReadFile(folder, specFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", dir, ErrNone)
	}
	if err := errors.Join(err, json.Unmarshal(text, &spec)); err != nil {
		return nil, fmt.Errorf("reading the corpus in %s: %w", dir, err)
	}
	c, err := newCorpus(spec, dir)
	if err != nil {
		return nil, err
	}
	for i := range c.Archives {
		if err := c.read(i, vfs.Sub(folder, c.Archives[i].Name)); err != nil {
			return nil, errors.Join(fmt.Errorf("reading %s in %s: %w", c.Archives[i].Name, dir, err), c.Close())
		}
	}
	return c, nil
}

func (c *Corpus) read(number int, folder vfs.FS) error {
	a := &c.Archives[number]
	held, err := vfs.ReadFile(folder, heldFile)
	if err != nil {
		return err
	}
	if err := a.held.UnmarshalBinary(held); err != nil {
		return err
	}
	a.lacking = c.Members[number].Size - int64(a.held.GetCardinality())
	names, err := folder.List(restDir)
	for _, name := range names {
		mapping, err := folder.Map(restDir + "/" + name)
		if err != nil {
			return err
		}
		c.mappings = append(c.mappings, mapping)
		if err := a.addRest(mapping.Bytes()); err != nil {
			return err
		}
	}
	return err
}

func (a *Archive) addRest(stored []byte) error {
	source, err := Source(stored, 1)
	a.rest = append(a.rest, source)
	return err
}

// Close releases the files. No snapshot may be used afterwards.
func (c *Corpus) Close() (err error) {
	for _, mapping := range c.mappings {
		err = errors.Join(err, mapping.Close())
	}
	return err
}

// Names returns the archives' names.
func (c *Corpus) Names() []string {
	names := make([]string, len(c.Archives))
	for i := range c.Archives {
		names[i] = c.Archives[i].Name
	}
	return names
}

// Holds reports whether a loaded record is in its archive's store.
func (c *Corpus) Holds(key corpus.Key) bool { return c.Archives[key.Archive].held.Contains(key.Index) }

// Held returns how many records all the stores have.
func (c *Corpus) Held() (n uint64) {
	for i := range c.Archives {
		n += c.Archives[i].held.GetCardinality()
	}
	return n
}

// Whole returns a snapshot of the archive's store as it would be with all its records.
func (a *Archive) Whole(s *store.Snapshot) manifest.Snapshot { return whole{s, a} }

type whole struct {
	*store.Snapshot
	archive *Archive
}

func (w whole) Records() int64 { return w.Snapshot.Records() + w.archive.lacking }

func (w whole) Summaries() []summary.Source {
	return slices.Concat(w.archive.rest, w.Snapshot.Summaries())
}
