package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

// variants are the kinds that the mix lacks, and the kind on which each is based.
var variants = map[string]string{"outline": "bay", "relevance": "bay", "ranked": "everywhere", "paging": "everything"}

// ask is one search at one archive.
type ask struct {
	*store.Snapshot
	query *query.Query
	limit int
}

// timeKind times asks with the reading of their hits' bodies, without and then with a count. A first
// pass, with a count, meets pages unchecked and nothing remembered. Each pass has queries of its own.
func timeKind(stores []*store.Store, c *corpus.Corpus, kind string) error {
	m, err := mix.New(c, cmp.Or(variants[kind], kind), *seed)
	if err != nil {
		return err
	}
	snaps := make([]*store.Snapshot, len(stores))
	for i, s := range stores {
		snaps[i] = s.Snapshot()
		defer snaps[i].Release()
	}
	var asks []ask
	for i := 0; len(asks) < 3**queries; i++ {
		drawn := m.Query(uint64(i))
		if kind == "outline" {
			drawn.Area = roughen(drawn.Area, 3000)
		}
		q, err := mixquery.Translate(drawn)
		if err != nil {
			return err
		}
		for _, snap := range snaps {
			if len(snaps) == 1 || kind == "absent" {
				asks = append(asks, ask{snap, q, drawn.PageSize()})
				continue
			}
			var result store.Result
			if err := snap.Search(&result, q, query.Page{}, store.Fetch{}, nil); err != nil {
				return err
			}
			if result.More {
				asks = append(asks, ask{snap, q, drawn.PageSize()})
			}
		}
	}
	fmt.Printf("%-14s", kind)
	for pass, count := range []bool{true, false, true} {
		page := query.Page{Count: count}
		switch kind {
		case "relevance", "ranked":
			page.Order, page.Weights = query.Relevance, query.Weights{IDF: []float32{3, 5}, MeanWords: 25}
		}
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("pass", [...]string{"first", "page", "count"}[pass])))
		times, matches, err := timePass(asks[pass**queries:][:*queries], page, kind == "paging", *cold && pass > 0)
		pprof.SetGoroutineLabels(context.Background())
		if err != nil {
			return err
		}
		if pass == 0 {
			fmt.Printf("matches p50 %8d | first p50 %6.0f p99 %6.0f", percentile(matches, 50), percentile(times, 50), percentile(times, 99))
		} else {
			fmt.Printf(" | count %-5v µs mean %6.0f p50 %6.0f p99 %6.0f", count, mean(times), percentile(times, 50), percentile(times, 99))
		}
	}
	fmt.Println()
	return nil
}

func timePass(asks []ask, page query.Page, follow, cold bool) (micros []float64, matches []int64, _ error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var waits []float64
	defer reportDisk(usage(), &waits)
	var result store.Result
	for _, a := range asks {
		if cold {
			emptyCaches()
		}
		if page.Limit = a.limit; follow {
			page.Limit = query.MaxLimit
		}
		began, start := time.Now(), cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		if err := a.Search(&result, a.query, page, store.Fetch{Hits: page.Limit, Bytes: math.MaxInt}, nil); err != nil {
			return nil, nil, err
		}
		micros, matches = append(micros, (cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)-start).Seconds()*1e6), append(matches, result.Count)
		waits = append(waits, time.Since(began).Seconds()*1e3)
		if page.After = nil; follow && result.More {
			last := result.Hits[len(result.Hits)-1]
			page.After = &query.Position{Rank: last.Rank, Archive: "a", ID: last.ID}
		}
	}
	return micros, matches, nil
}

func usage() (u unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u) // fails only for bad arguments
	return u
}

// reportDisk describes a pass that had to read the disk.
func reportDisk(before unix.Rusage, millis *[]float64) {
	if now, n := usage(), float64(len(*millis)); now.Inblock > before.Inblock && n > 0 {
		fmt.Printf("\n  an ask: %.1f major faults, %.0f KiB read, wall ms mean %.2f p50 %.2f p99 %.1f",
			float64(now.Majflt-before.Majflt)/n, float64(now.Inblock-before.Inblock)/2/n, mean(*millis), percentile(*millis, 50), percentile(*millis, 99))
	}
}

var ballast [64 << 20]byte

func emptyCaches() {
	for i := 0; i < len(ballast); i += 64 {
		ballast[i]++
	}
}

func mean(values []float64) (mean float64) {
	for _, v := range values {
		mean += v / float64(len(values))
	}
	return mean
}

func percentile[T cmp.Ordered](values []T, p int) T {
	slices.Sort(values)
	return values[len(values)*p/100]
}

// roughen redraws an outline with about that many vertices, in a zigzag.
func roughen(ring corpus.Ring, vertices int) (rough corpus.Ring) {
	steps := vertices / (len(ring) - 1)
	for i, to := range ring[1:] {
		for step := range steps {
			along, aside := float64(step)/float64(steps)/corpus.Degree, float64(step%2)*0.002
			rough = append(rough, ring[i].Moved(float64(to.X-ring[i].X)*along+aside, float64(to.Y-ring[i].Y)*along+aside))
		}
	}
	return append(rough, rough[0])
}
