// Command kinds runs the field mix on the store of one large archive, in process, and prints what
// each kind of search costs. journal/largest-node.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

var (
	dir     = flag.String("dir", "", "a store made by bench/one-node.sh, whose node is stopped")
	records = flag.Int64("records", 150_000_000, "as given to that script")
	recipe  = flag.String("mix", "field", "the searches; full-era shows what a page costs at the end of an era")
	seed    = flag.Uint64("seed", 1, "of the searches")
	warm    = flag.Int("warm", 5000, "searches before those that are timed")
	queries = flag.Int("queries", 5000, "searches that are timed")
	cores   = flag.Int("settle", 0, "first do the merges and cuts that are due, on so many cores")
	profile = flag.String("profile", "", "write a CPU profile, labelled by kind, to this file")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

// cost is what the searches of one kind took.
type cost struct {
	micros []float64
	blocks int64 // read from the disk, of 512 bytes
}

func run() error {
	c, err := corpus.New(corpus.Spec{Name: corpus.Field, Seed: 23, Archives: 1, Records: *records})
	if err != nil {
		return err
	}
	m, err := mix.New(c, *recipe, *seed)
	if err != nil {
		return err
	}
	s, err := store.Open(store.Config{FS: vfs.OS(*dir), Archive: "a", Spare: store.Spare{Merges: max(*cores-1, 0)}})
	if err != nil {
		return err
	}
	defer s.Close()
	if *cores > 0 {
		settle(s, *cores)
	}
	snap := s.Snapshot()
	defer snap.Release()
	if _, _, err := search(snap, m, 0, *warm); err != nil {
		return err
	}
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
	began := time.Now()
	costs, digest, err := search(snap, m, *warm, *queries)
	fmt.Printf("%d segments, %s, digest of the answers %x\n", s.Stats().Segments, time.Since(began), digest)
	report(costs)
	return err
}

func search(snap *store.Snapshot, m *mix.Mix, first, n int) (costs map[string]*cost, digest int64, _ error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	costs = map[string]*cost{"all": {}}
	var result store.Result
	for i := range n {
		drawn := m.Query(uint64(first + i))
		q, err := mixquery.Translate(drawn)
		if err != nil {
			return nil, 0, err
		}
		kind, page := drawn.Kind, query.Page{Limit: drawn.PageSize(), Count: drawn.Count}
		if drawn.Count {
			kind += "+count"
		}
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("kind", kind)))
		cpu, blocks := usage()
		if err := snap.Search(&result, q, page, store.Fetch{Hits: page.Limit, Bytes: math.MaxInt}, nil); err != nil {
			return nil, 0, err
		}
		cpuAfter, blocksAfter := usage()
		pprof.SetGoroutineLabels(context.Background())
		if costs[kind] == nil {
			costs[kind] = new(cost)
		}
		for _, c := range []*cost{costs[kind], costs["all"]} {
			c.micros, c.blocks = append(c.micros, (cpuAfter-cpu).Seconds()*1e6), c.blocks+blocksAfter-blocks
		}
		digest = digest*31 + result.Count
		for _, hit := range result.Hits {
			digest = digest*31 + hit.Rank + int64(len(hit.Body))
		}
	}
	return costs, digest, nil
}

func usage() (cpu time.Duration, blocks int64) {
	var t unix.Timespec
	var u unix.Rusage
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // both fail only for bad arguments
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u)
	return time.Duration(t.Nano()), u.Inblock
}

func report(costs map[string]*cost) {
	fmt.Println("kind            asks  CPU µs mean     p50     p99  µs of the mix  KiB read  KiB of the mix")
	for _, kind := range slices.Sorted(maps.Keys(costs)) {
		c, sum := costs[kind], 0.0
		for _, micros := range c.micros {
			sum += micros
		}
		slices.Sort(c.micros)
		n, all, read := len(c.micros), float64(*queries), float64(c.blocks)/2
		fmt.Printf("%-14s %5d %12.0f %7.0f %7.0f %14.0f %9.0f %15.1f\n", kind, n, sum/float64(n), c.micros[n/2], c.micros[n*99/100], sum/all, read/float64(n), read/all)
	}
}
