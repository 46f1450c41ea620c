package main

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

// load writes the archives, a batch on each core, and merges until nothing is due.
// Its CPU time includes making the records, which is about 1 µs each.
func load(stores []*store.Store, c *corpus.Corpus) error {
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for archive, s := range stores {
		for first, size := int64(0), c.Members[archive].Size; first < size; first += int64(*batch) {
			writers.Go(func() error {
				return write(s, c, corpus.Key{Archive: archive, Index: uint64(first)}, min(int64(*batch), size-first))
			})
		}
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	var merged uint64
	for _, s := range stores {
		merged += s.Stats().MergedRecords
	}
	cpu := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	fmt.Printf("%.0f records a CPU second, each merged %.1f times; peak heap %d MiB\n",
		float64(*records)/cpu.Seconds(), float64(merged)/float64(*records), heap.HeapSys>>20)
	return nil
}

func write(s *store.Store, c *corpus.Corpus, key corpus.Key, n int64) error {
	var made corpus.Record
	var line []byte
	ops := make([]store.Op, n)
	for i := range ops {
		c.Fill(&made, corpus.Version{Key: key})
		key.Index++
		line = c.AppendJSON(line[:0], &made)
		r, err := record.Parse(line)
		if err != nil {
			return err
		}
		ops[i] = store.Op{ID: r.ID, Record: r}
	}
	_, err := s.Apply(ops)
	return errors.Join(err, maintain(s))
}
