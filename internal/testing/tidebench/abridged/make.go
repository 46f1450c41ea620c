package abridged

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/testing/tidebench/oracle"
)

// batchRecords is how many records go into a store at a time.
const batchRecords = 50_000

// Make writes an abridged corpus into an empty or absent folder, on all cores. It calls done after each archive, from any goroutine.
func Make(spec Spec, dir string, done func()) error {
	if names, _ := os.ReadDir(dir); len(names) > 0 {
		return fmt.Errorf("%s is not empty", dir)
	}
	c, err := newCorpus(spec, dir)
	if err != nil {
		return err
	}
	for _, found := range FindMatches(c.Corpus, c.Mix, c.Searches, oracle.New(c.Corpus, c.Names(), 0, nil)) {
		for number := range c.Archives {
			for _, hit := range found.Hits(number) {
				c.Archives[number].held.Add(hit.Version.Index)
			}
		}
	}
	working := make(chan struct{}, runtime.GOMAXPROCS(0))
	var group errgroup.Group
	group.SetLimit(cap(working))
	for _, number := range BySize(c.Corpus) {
		group.Go(func() error {
			defer done()
			return c.write(number, vfs.Sub(vfs.OS(dir), c.Archives[number].Name), working)
		})
	}
	text, err := json.Marshal(spec)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS(dir), specFile, text)
}

// BySize returns the numbers of a corpus's archives, the largest first.
func BySize(c *corpus.Corpus) []int {
	numbers := make([]int, len(c.Members))
	for i := range numbers {
		numbers[i] = i
	}
	slices.SortStableFunc(numbers, func(x, y int) int { return cmp.Compare(c.Members[y].Size, c.Members[x].Size) })
	return numbers
}

func (c *Corpus) write(number int, folder vfs.FS, working chan struct{}) error {
	a := &c.Archives[number]
	held, err := a.held.MarshalBinary()
	if err := errors.Join(err, vfs.WriteFile(folder, heldFile, held)); err != nil {
		return err
	}
	a.lacking = c.Members[number].Size - int64(a.held.GetCardinality())
	rest, err := Summarise(c.Corpus, number, func(index uint64) bool { return !a.held.Contains(index) }, working)
	for i := 0; i < len(rest) && err == nil; i++ {
		err = errors.Join(vfs.WriteFile(folder, fmt.Sprintf("%s/%04d", restDir, i), rest[i]), a.addRest(rest[i]))
	}
	if err != nil {
		return err
	}
	st, err := store.Open(store.Config{FS: vfs.Sub(a.Data, datadir.StoreDir), Archive: a.Name})
	if err != nil {
		return err
	}
	if err = c.fill(number, st); err == nil {
		err = a.fold(number, st)
	}
	a.rest = nil
	return errors.Join(err, st.Close())
}

// fill puts the held records in segments, and leaves the store with no merge to do.
func (c *Corpus) fill(number int, st *store.Store) (err error) {
	var made corpus.Record
	for indexes := range slices.Chunk(c.Archives[number].held.ToArray(), batchRecords) {
		ops := make([]store.Op, len(indexes))
		for i, index := range indexes {
			r, err := Record(c.Corpus, &made, corpus.Version{Key: corpus.Key{Archive: number, Index: index}})
			if err != nil {
				return err
			}
			ops[i] = store.Op{ID: r.ID, Record: r}
		}
		if _, err := st.Apply(ops); err != nil {
			return err
		}
	}
	err = st.Purge(store.AllChanges, func() bool { return false }) // which turns the log into a segment
	for more := true; more && err == nil; {
		more, err = st.Tidy()
	}
	return err
}

// fold has a publisher build the archive's word filters and save them, which spares each simulation that work.
func (a *Archive) fold(number int, st *store.Store) error {
	now := clock.Instant{Wall: Start, Mono: time.Hour}
	p := manifest.OpenPublisher(manifest.Config{
		FS: vfs.Sub(a.Data, datadir.SummaryDir), Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Self: wire.NodeID(number),
		Snapshot: func() manifest.Snapshot { return a.Whole(st.Snapshot()) },
		Entropy:  rand.NewChaCha8([32]byte{}), Wake: func() {}, WakeMaintain: func() {},
	}, now)
	p.Start(1)
	for range 60 { // seconds, in which any wait before a fold or its adoption ends
		now = now.Add(time.Second)
		for more := true; more; {
			var err error
			if more, err = p.Maintain(now); err != nil {
				return err
			}
		}
		p.Tick(now)
	}
	return nil
}
