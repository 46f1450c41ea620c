// Command engine loads one archive of the benchmark corpus into a store, and times
// its searches in process, without the network. journal/engine.md has the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"tidewater/internal/kit/corpus"
	"tidewater/internal/record"
	"tidewater/internal/store"
	"tidewater/internal/vfs"
)

var (
	dir     = flag.String("dir", "", "the store's folder; it is loaded if it is empty")
	records = flag.Int64("records", 100_000, "size of the archive")
	seed    = flag.Uint64("seed", 1, "of the corpus and the queries")
	batch   = flag.Int("batch", 5000, "records in each write")
	kinds   = flag.String("kinds", "standard,absent,bay,outline,area,rare,phrase,prefix,ids,sea,everywhere,common-phrase,relevance,paging", "what to time")
	queries = flag.Int("queries", 2000, "of each kind")
	cold    = flag.Bool("cold", false, "empty the CPU's caches before each query")
	profile = flag.String("profile", "", "write a CPU profile to this file")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	c, err := corpus.New(corpus.Spec{Seed: *seed, Archives: 1, Records: *records})
	if err != nil {
		return err
	}
	if *dir == "" {
		return errors.New("-dir is required")
	}
	start := time.Now()
	s, err := store.Open(store.Config{FS: vfs.OS(*dir), Archive: "a"})
	if err != nil {
		return err
	}
	defer s.Close()
	fmt.Println("opened in", time.Since(start))
	if *profile != "" {
		f, err := os.Create(*profile)
		if err == nil {
			err = pprof.StartCPUProfile(f)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if s.Seq() == 0 {
		if err := load(s, c); err != nil {
			return err
		}
	}
	stats := s.Stats()
	fmt.Printf("%d records, %d segments, %d bytes a record\n", stats.Records, stats.Segments, stats.SegmentBytes/stats.Records)
	for _, kind := range strings.FieldsFunc(*kinds, func(r rune) bool { return r == ',' }) {
		if err := timeKind(s, c, kind); err != nil {
			return err
		}
	}
	return nil
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// load writes the archive and merges until nothing is due, and reports the CPU time of each step.
func load(s *store.Store, c *corpus.Corpus) error {
	var parsing, applying, merging time.Duration
	var r corpus.Record
	var heap runtime.MemStats
	lines, size := make([][]byte, *batch), 0
	for first := int64(0); first < *records; first += int64(*batch) {
		ops := make([]store.Op, min(int64(*batch), *records-first))
		for i := range ops {
			c.Fill(&r, corpus.Version{Key: corpus.Key{Index: uint64(first) + uint64(i)}})
			lines[i] = c.AppendJSON(lines[i][:0], &r)
			size += len(lines[i])
		}
		generated := cpuTime()
		for i := range ops {
			r, err := record.Parse(lines[i])
			if err != nil {
				return err
			}
			ops[i] = store.Op{ID: r.ID, Record: r}
		}
		parsed := cpuTime()
		_, err := s.Apply(ops)
		applied := cpuTime()
		for more := true; more && err == nil; {
			more, err = s.Maintain()
		}
		if err != nil {
			return err
		}
		parsing, applying, merging = parsing+parsed-generated, applying+applied-parsed, merging+cpuTime()-applied
	}
	runtime.ReadMemStats(&heap)
	n := time.Duration(*records)
	fmt.Printf("a record: %d bytes of JSON; parse %v, apply %v, flush and merge %v (%.1f merges); %.0f records a CPU second; peak heap %d MiB\n",
		size/int(n), parsing/n, applying/n, merging/n, float64(s.Stats().MergedRecords)/float64(n),
		float64(n)/(parsing+applying+merging).Seconds(), heap.HeapSys>>20)
	return nil
}
