package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

var (
	recipe  = flag.String("mix", "field", "the searches")
	seed    = flag.Uint64("seed", 1, "of the searches")
	warm    = flag.Int("warm", 3000, "searches before those that are timed")
	queries = flag.Int("queries", 3000, "searches that are timed")
	pages   = flag.Bool("pages", false, "run the searches that do not count, too")
	deleted = flag.Int("deleted", 200, "docs of each segment")
)

func ask(c *corpus.Corpus) {
	var parts []index.Part
	dice := rand.New(rand.NewPCG(1, 1))
	for _, name := range must(filepath.Glob(filepath.Join(*dir, *only+".seg"))) {
		part := index.Part{Source: must(index.Open(must(vfs.OS(*dir).Map(filepath.Base(name)))))}
		for range *deleted {
			part.Deleted = part.Deleted.With(dice.Uint32N(uint32(part.Source.Len())))
		}
		parts = append(parts, part)
	}
	runtime.LockOSThread()
	a := asker{parts: parts, mix: must(mix.New(c, *recipe, *seed))}
	first := a.run(*warm)
	startProfile()
	_, before := usage()
	costs := a.run(*queries)
	_, after := usage()
	costs["(warming)"] = first["all"]
	fmt.Printf("%d segments, %d KiB read an ask, digest of the answers %x\n", len(parts), (after.Inblock-before.Inblock)/2/int64(*queries), uint64(a.digest))
	fmt.Println("kind                 asks  CPU µs mean     p50     p99  µs of the mix")
	for _, kind := range slices.Sorted(maps.Keys(costs)) {
		micros, sum := slices.Sorted(slices.Values(costs[kind])), 0.0
		for _, m := range micros {
			sum += m
		}
		if n := len(micros); n > 0 {
			fmt.Printf("%-19s %5d %12.0f %7.0f %7.0f %14.1f\n", kind, n, sum/float64(n), micros[n/2], micros[n*99/100], sum/float64(*queries))
		}
	}
}

type asker struct {
	parts  []index.Part
	mix    *mix.Mix
	next   uint64
	digest int64
}

// run returns the CPU µs of each of the next n searches, by kind.
func (a *asker) run(n int) map[string][]float64 {
	costs := map[string][]float64{}
	var result index.Result
	for ; len(costs["all"]) < n; a.next++ {
		drawn := a.mix.Query(a.next)
		if !drawn.Count && !*pages {
			continue
		}
		q, kind, page := must(mixquery.Translate(drawn)), drawn.Kind, query.Page{Limit: drawn.PageSize(), Count: drawn.Count}
		if drawn.IsBox {
			kind += "-box"
		}
		if drawn.Count {
			kind += "-count"
		}
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("kind", kind)))
		before := threadMicros()
		must(0, result.Search(a.parts, "a", q, page, index.Fetch{Hits: page.Limit, Bytes: math.MaxInt}, nil))
		micros := threadMicros() - before
		pprof.SetGoroutineLabels(context.Background())
		costs[kind], costs["all"] = append(costs[kind], micros), append(costs["all"], micros)
		a.digest = a.digest*31 + result.Count
		for _, hit := range result.Hits {
			a.digest = a.digest*31 + hit.Rank + int64(len(hit.Body))
		}
	}
	return costs
}

func threadMicros() float64 {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return float64(t.Nano()) / 1e3
}
