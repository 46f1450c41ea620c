// Command crowd times small batches from many writers at once, as an overloaded node sees them.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

const batch, batchesEach = 20, 6

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	dir := flag.String("dir", "", "an empty folder for the store")
	writers := flag.Int("writers", 2000, "how many write at once")
	flag.Parse()
	if *dir == "" {
		log.Fatal("-dir is required")
	}
	c, err := corpus.New(corpus.Spec{Seed: 1, Archives: 1, Records: int64(*writers) * batch * batchesEach})
	check(err)
	wake := make(chan struct{}, 2)
	s, err := store.Open(store.Config{FS: vfs.OS(*dir), Archive: "a", Wake: func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}})
	check(err)
	for range cap(wake) {
		go maintain(s, wake)
	}
	var next atomic.Uint64
	var all sync.WaitGroup
	waits, start := make([]time.Duration, *writers*batchesEach), time.Now()
	for mine := range slices.Chunk(waits, batchesEach) {
		all.Go(func() {
			for i := range mine {
				mine[i] = write(s, c, next.Add(batch)-batch)
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	fmt.Printf("%.0f records a second; p50 %v, p99 %v; %d flushes\n", float64(next.Load())/time.Since(start).Seconds(),
		waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)*99/100].Round(time.Millisecond), s.Stats().Flushes)
	check(s.Close())
}

func maintain(s *store.Store, wake <-chan struct{}) {
	for range wake {
		for more := true; more; {
			var err error
			more, err = s.Maintain()
			check(err)
		}
	}
}

func write(s *store.Store, c *corpus.Corpus, first uint64) time.Duration {
	var made corpus.Record
	ops := make([]store.Op, batch)
	for i := range ops {
		c.Fill(&made, corpus.Version{Key: corpus.Key{Index: first + uint64(i)}})
		r, err := record.Parse(c.AppendJSON(nil, &made))
		check(err)
		ops[i].Record = r
	}
	start := time.Now()
	_, err := s.Apply(ops)
	check(err)
	return time.Since(start)
}
