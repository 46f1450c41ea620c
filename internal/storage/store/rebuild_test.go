package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	terms "tidewater/internal/summary/entry"
)

// released returns a store that 0.2.0 wrote with smallLimits, and its records. It has listed segments, deletions, a
// bulk batch that only the log names, and logged records. Most of its 226 records would be refused as new writes.
func released(t *testing.T) (*vfs.Mem, model) {
	disk, dir := vfs.NewMem(), os.DirFS("testdata/0.2.0")
	names, err := fs.Glob(dir, "*")
	must(t, err)
	for _, name := range names {
		data, err := fs.ReadFile(dir, name)
		must(t, errors.Join(err, vfs.WriteFile(disk, name, data)))
	}
	s := mustOpen(t, disk.Clone())
	m, err := readStore(s)
	if err != nil || len(m.bodies) != 226 || s.Outdated() != 224 {
		t.Fatalf("%d records, %d of them outdated: %v", len(m.bodies), s.Outdated(), err)
	}
	return disk, m
}

// checkWords compares searches, and the summaries, with the records themselves.
func checkWords(s *Store) error {
	snap := s.Snapshot()
	defer snap.Release()
	m, err := read(snap)
	listed, keysErr := snap.keys()
	if err = errors.Join(err, keysErr); err != nil {
		return err
	}
	var records []*record.Record
	for _, body := range m.bodies {
		r, err := record.ParseStored([]byte(body))
		if err != nil {
			return err
		}
		for word := range r.Words() {
			if !listed[terms.WordKey(word)] {
				return fmt.Errorf("%q is not among the terms", word)
			}
		}
		records = append(records, r)
	}
	for _, text := range []string{"kaneohe bay", "oahu", "Marthas Vineyard", "martha", "aero", "海岸", "sentin*", "ชายฝั่ง", "reef -kaneohe"} {
		q, _ := query.ParseText(text)
		var found Result
		if err := snap.Search(&found, q, query.Page{Limit: 1000}, Fetch{}, nil); err != nil {
			return err
		}
		var got, want []string
		for _, hit := range found.Hits {
			got = append(got, hit.ID)
		}
		for _, r := range records {
			if q.Match(r) {
				want = append(want, r.ID)
			}
		}
		slices.Sort(got)
		if slices.Sort(want); len(want) == 0 || !slices.Equal(got, want) {
			return fmt.Errorf("%s finds %v, want %v", text, got, want)
		}
	}
	return nil
}

// At each step of I/O, some of which fail, the store answers rightly, as do a copy of it and its disk after a power cut.
func TestRebuildIsRightAtEveryStep(t *testing.T) {
	t.Parallel()
	disk, m := released(t)
	r, s, steps := rand.New(rand.NewPCG(1, 0)), mustOpen(t, disk), 0
	disk.SetHook(func(vfs.Op, string) error {
		backup := vfs.NewMem()
		_, err := Copy(backup, disk.Clone(), nil)
		must(t, errors.Join(err, checkWords(s)))
		for _, other := range []*Store{mustOpen(t, disk.Crash(r.Uint64())), mustOpen(t, backup)} {
			settle(t, other)
			if must(t, checkWords(other)); other.Outdated() > 0 {
				t.Fatalf("%d records stay outdated", other.Outdated())
			}
			wantState(t, other, m)
		}
		if steps++; steps%23 == 0 {
			return syscall.EIO
		}
		return nil
	})
	for more, err := true, error(nil); more || err != nil; {
		if more, err = s.Maintain(); !errors.Is(err, syscall.EIO) {
			must(t, err)
		}
	}
	if wantState(t, s, m); s.Outdated() > 0 || steps < 23 {
		t.Errorf("%d records are outdated after %d steps", s.Outdated(), steps)
	}
}

func TestRebuildRacesWritesAndSearches(t *testing.T) {
	original, m := released(t)
	for seed := range uint64(*seeds) {
		r, s, m := rand.New(rand.NewPCG(seed, 0)), mustOpen(t, original.Clone()), m
		var others sync.WaitGroup
		for range 2 {
			others.Go(func() {
				for s.Outdated() > 0 {
					if _, err := s.Maintain(); err != nil {
						t.Error(err)
						return
					}
				}
			})
			others.Go(func() {
				for s.Outdated() > 0 && !t.Failed() {
					if err := checkWords(s); err != nil {
						t.Error(err)
					}
				}
			})
		}
		for range 20 {
			m.apply(t, s, randomBatch(r))
		}
		others.Wait()
		must(t, checkWords(s))
		wantState(t, s, m)
	}
}

// The records have more words than a merge inverts at a time.
func TestRebuildSpillsLongTextToDisk(t *testing.T) {
	disk := vfs.NewMem()
	s, err := Open(Config{FS: disk, Archive: "a"})
	must(t, err)
	var ops []Op
	for i := range 5 {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,`+
			`"properties":{"datetime":"2020-01-01T00:00:00Z","title":"%sw%[1]d"}}`, i, strings.Repeat("a ", 1<<20)))
		must(t, err)
		ops = append(ops, Op{Record: r})
	}
	_, err = s.Apply(ops)
	must(t, err)
	snap := s.Snapshot()
	defer snap.Release()
	mend := func(w io.Writer, like *index.Segment) error {
		_, err := index.Mend(w, snap.parts[:1], like, nil)
		return err
	}
	before := disk.Names()
	disk.SetHook(func(op vfs.Op, name string) error {
		if op == vfs.OpWrite && strings.HasSuffix(name, ".scratch") {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := s.folder.writeSegment(snap.basis(), mend); !errors.Is(err, syscall.ENOSPC) || !slices.Equal(disk.Names(), before) {
		t.Fatalf("with no room to spill: %v, and the files %v", err, disk.Names())
	}
	disk.SetHook(nil)
	seg, err := s.folder.writeSegment(snap.basis(), mend)
	must(t, err)
	defer seg.release()
	if !bytes.Equal(seg.mapping.Bytes(), snap.origins[0].segment.mapping.Bytes()) || len(disk.Names()) != len(before)+1 {
		t.Errorf("the segment has changed, or scratch is left among %v", disk.Names())
	}
}
