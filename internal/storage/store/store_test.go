package store

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	terms "tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
)

var seeds = flag.Int("seeds", 6, "number of seeds for the crash test")

func TestSnapshotOutlivesMergesAndClose(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 0)), mustOpen(t, vfs.OS(t.TempDir()))
	var m model
	m.apply(t, s, upserts(r, "r", 50))
	m.apply(t, s, upserts(r, "r", 3))
	snap, then := s.Snapshot(), m
	defer snap.Release()
	for range 100 {
		m.apply(t, s, randomBatch(r))
		settle(t, s)
	}
	wantState(t, s, m)
	must(t, s.Close())
	if got, err := read(snap); !got.equal(then) {
		t.Fatalf("the snapshot changed: %v", err)
	}
	if _, err := readStore(s); !errors.Is(err, ErrClosed) {
		t.Fatalf("a closed store answered: %v", err)
	}
}

func TestWritersThatWaitShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
		s := mustOpen(t, disk)
		slow := make(chan struct{})
		disk.SetHook(func(vfs.Op, string) error { <-slow; return nil })
		errs := make([]error, 10)
		for i := range errs {
			ops := []Op{{Kind: Insert, Record: newRecord(r, fmt.Sprint(min(i, 8)))}}
			go func() { _, errs[i] = s.Apply(ops) }()
			synctest.Wait()
		}
		if s.Seq() != 0 {
			t.Fatal("a write is visible before it is durable")
		}
		close(slow)
		synctest.Wait()
		if stats := s.Stats(); stats.Commits != 2 || stats.Records != 9 || errors.Join(errs[:9]...) != nil || !errors.Is(errs[9], ErrExists) {
			t.Fatalf("%+v, %v", stats, errs)
		}
	})
}

// Writers, readers and two maintainers run at once. Replaying the batches in the
// order of their sequence numbers must give the same state.
func TestConcurrentWritesAreSerial(t *testing.T) {
	dir := vfs.OS(t.TempDir())
	wake := make(chan struct{}, 2)
	s, err := open(Config{FS: dir, Archive: "a", Wake: func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}}, smallLimits)
	must(t, err)
	var maintainers, writers sync.WaitGroup
	for range 2 {
		maintainers.Go(func() {
			for range wake {
				settle(t, s)
			}
		})
	}
	var batches sync.Map
	for w := range uint64(6) {
		writers.Go(func() {
			r := rand.New(rand.NewPCG(w, 0))
			for range 60 {
				ops := randomBatch(r)
				if seq, err := s.Apply(ops); err == nil {
					batches.Store(seq, ops)
				} else if !errors.Is(err, ErrExists) && !errors.Is(err, ErrNotFound) {
					t.Error(err)
				}
				if _, err := readStore(s); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	close(wake)
	maintainers.Wait()
	var m model
	for m.seq < s.Seq() {
		ops, _ := batches.Load(m.seq + 1)
		m, err = m.after(ops.([]Op))
		must(t, err)
	}
	wantState(t, s, m)
	must(t, s.Close())
	wantState(t, mustOpen(t, dir), m)
}

func TestBacklogIsBoundedWithoutMaintain(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 0)), mustOpen(t, vfs.NewMem())
	for i := range 150 {
		_, err := s.Apply(upserts(r, fmt.Sprint(i, "-"), 1+r.IntN(20)))
		must(t, err)
		stats := s.Stats()
		if full := int(stats.Records) / (smallLimits.segment / 2); stats.Segments > manySegments+backlogFactor+1+full || stats.BufferBytes > 2*backlogFactor*smallLimits.buffer {
			t.Fatalf("after %d batches: %+v", i, stats)
		}
	}
}

func TestDeletingEverythingFreesTheSpace(t *testing.T) {
	disk, m := filled(t, 2)
	s := mustOpen(t, disk)
	var ops []Op
	for id := range m.bodies {
		ops = append(ops, Op{Kind: Delete, ID: id})
	}
	m.apply(t, s, ops)
	settle(t, s)
	if names := disk.Names(); len(names) != 4 {
		t.Fatalf("only a log, the catalogue and their spares should remain: %v", names)
	}
	wantState(t, mustOpen(t, disk.Crash(1)), m)
}

func TestSummariesCoverEveryRecordAndShedTheDeleted(t *testing.T) {
	r, disk := rand.New(rand.NewPCG(4, 0)), vfs.NewMem()
	s := mustOpen(t, disk)
	ever := map[terms.Key]bool{}
	for m := (model{}); m.seq < 150; {
		m.apply(t, s, randomBatch(r))
		settle(t, s)
		if r.IntN(20) == 0 {
			s = mustOpen(t, disk)
		}
		snap := s.Snapshot()
		keys, err := snap.keys()
		must(t, err)
		snap.Release()
		for id, body := range m.bodies {
			rec, err := record.ParseStored([]byte(body))
			must(t, err)
			for word := range rec.Words() {
				if !keys[terms.WordKey(word)] || !keys[terms.IDKey(id)] {
					t.Fatalf("batch %d: %s or its word %q is missing", m.seq, id, word)
				}
			}
		}
		if maps.Copy(ever, keys); m.seq == 150 && len(keys) > len(ever)/2 {
			t.Errorf("%d keys are left of %d", len(keys), len(ever))
		}
	}
}

func (snap *Snapshot) eachID(yield func(id []byte)) error {
	for _, part := range snap.parts {
		if err := part.Source.IDs(part.Deleted, yield); err != nil {
			return err
		}
	}
	return snap.err
}

// keys returns the keys of the snapshot's summaries.
func (snap *Snapshot) keys() (map[terms.Key]bool, error) {
	keys := map[terms.Key]bool{}
	for _, source := range snap.Summaries() {
		err := source.Runs(0, func(run terms.Run) error {
			for key := range entrytest.Entries(run) {
				keys[key] = true
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}
