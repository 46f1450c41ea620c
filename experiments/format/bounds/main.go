// Command bounds counts the contenders that the new tiers would leave, at sizes that tidebench requests can only sample.
// It stores nothing but what some searches need. It leaves out what the manifest's cells would add, so its counts are too high if anything.
//
//	go run ./format/bounds -records 60000000000 -seed 4099
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/experiments/format/field"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

var (
	seed     = flag.Uint64("seed", 1, "of the corpus")
	records  = flag.Int64("records", 1_000_000_000, "in all archives")
	searches = flag.Int("searches", 2000, "of the field mix")
	sample   = flag.Int("sample", 50, "archives over which the searches with no area are counted")
	until    = flag.Bool("until", false, "count only searches with an area and an end date, and give each subject its first year as its last")
	largest  = flag.Int64("largest", 250_000_000, "a sampled archive with more records is taken to contend always")
)

const writing = 600 // seconds

type world struct {
	*corpus.Corpus
	queries []*mix.Query
	writes  [][]corpus.Version // by archive
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// each calls do with 0 to n-1, in order, on all cores.
func each(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait() // none fails
}

// tally has sums by kind of search and then by name.
type tally map[string]map[string]float64

func (t tally) add(kind, name string, n float64) {
	if t[kind] == nil {
		t[kind] = map[string]float64{}
	}
	t[kind][name] += n
}

func main() {
	flag.Parse()
	began := time.Now()
	w := &world{Corpus: must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: *seed, Archives: 1000, Records: *records}))}
	m := must(mix.New(w.Corpus, corpus.Field, w.Seed))
	for i := range *searches {
		q := m.Query(uint64(i))
		if *until && q.Kind == "subject" {
			q.From, q.To = mix.Dawn, q.From
		}
		w.queries = append(w.queries, q)
	}
	for _, writes := range field.Writes(w.Corpus, m, abridged.Start, 10_000, writing) {
		w.writes = append(w.writes, slices.Concat(writes...))
	}
	sampled := w.sampleWide()
	w.newScan().scanAll(func(s *scan, share float64) {
		t := tally{}
		sampled.count(t, s.count(t))
		fmt.Printf("With the last %.3f of each archive, after %v:\n", share, time.Since(began).Round(time.Second))
		t.print()
	})
}

func (t tally) print() {
	for _, kind := range slices.Sorted(maps.Keys(t)) {
		fmt.Printf("%s, %.0f searches:", kind, t[kind][""])
		for _, name := range slices.Sorted(maps.Keys(t[kind]))[1:] {
			fmt.Printf(" %s %.1f;", name, t[kind][name]/t[kind][""])
		}
		fmt.Println()
	}
}
