package index

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/vfs"
)

// useChunkSums gives the test a cache with that many rows.
func useChunkSums(t *testing.T, rows int) *chunkSums {
	c := &chunkSums{sums: make([][pageChunks]atomic.Uint32, rows), used: make([]atomic.Uint32, rows)}
	before := shared.chunks.Swap(c)
	t.Cleanup(func() { shared.chunks.Store(before) })
	return c
}

func TestFetchingAheadChangesNoAnswer(t *testing.T) {
	m, a := newMaker(31), new(archive)
	a.write(m.records(30_000), nil)
	c := useChunkSums(t, 2)
	for range 300 {
		c.diskBusy.Store(true)
		q, p := m.query(a.records[0])
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
	}
}

// A real file is spoilt and mended all the while that it is searched, through a cache in which every page collides.
func TestDamageDuringASearchIsNeverAWrongAnswer(t *testing.T) {
	a, dir := new(archive), t.TempDir()
	sound := a.write(newMaker(32).records(2000), nil)
	file := must(os.Create(filepath.Join(dir, "segment")))
	defer file.Close()
	must(file.Write(sound))
	mapping := must(vfs.OS(dir).Map("segment"))
	defer mapping.Close()
	s := must(Open(mapping))
	var alarms, answers atomic.Int64
	s.OnDamage(func() { alarms.Add(1) })
	useChunkSums(t, 8)

	var workers sync.WaitGroup
	busy := func() bool { return (alarms.Load() < 300 || answers.Load() < 300) && !t.Failed() }
	workers.Go(func() {
		for m := newMaker(33); busy(); {
			at := m.IntN(int(s.layout.Body) - 64)
			must(file.WriteAt(le.AppendUint64(nil, m.Uint64()), int64(at)))
			must(file.WriteAt(sound[at:at+8], int64(at)))
		}
	})
	for seed := range uint64(3) {
		workers.Go(func() {
			for m := newMaker(seed); busy(); {
				q, p := m.query(a.records[0])
				if err := searchAndRead(t, a, s, q, p); err == nil {
					answers.Add(1)
				} else if !errors.Is(err, ErrCorrupt) {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
}
