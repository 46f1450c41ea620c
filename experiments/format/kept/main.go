// Command kept measures the tiers of large archives, with and without the budget for visits. See journal/tiers.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"strconv"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/tidebench/abridged"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	most := flag.Int64("most", 16<<20, "records of each archive")
	flag.Parse()
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: 5113, Archives: 1000, Records: 60e9}))
	for _, rank := range flag.Args() { // by size, from 0
		archive := abridged.BySize(c)[must(strconv.Atoi(rank))]
		size := c.Members[archive].Size
		var runs []entry.Run
		for from, next := int64(0), int64(1<<20); from < min(size, *most); from += 1 << 20 {
			to := min(from+1<<20, size)
			if runs = append(runs, entries(c, archive, size-to, size-from)); to < min(next, size, *most) {
				continue
			}
			runs, next = []entry.Run{must(entry.Join(runs...))}, 4*next
			fmt.Printf("rank %s of %d: the last %d have a run of %.1f bytes each", rank, size, to, float64(len(runs[0]))/float64(to))
			for _, visits := range []int64{0, max(to/2, 1<<24), 1} {
				began := time.Now()
				fmt.Printf("; budget %d: %.2f in %v", visits, float64(tierSize(runs[0], visits))/float64(to), time.Since(began).Round(time.Millisecond))
			}
			fmt.Println()
		}
	}
}

func entries(c *corpus.Corpus, archive int, from, to int64) entry.Run {
	var made corpus.Record
	var runs []entry.Run
	source := summary.Source{Parse: func(yield func(*record.Record, uint64)) error {
		for i := from; i < to; i++ {
			yield(must(abridged.Record(c, &made, corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(i)}})), 0)
		}
		return nil
	}}
	must(0, source.Runs(0, func(run entry.Run) error { runs = append(runs, run); return nil }))
	return must(entry.Join(runs...))
}

func tierSize(run entry.Run, visits int64) (size int) {
	b := must(tier.NewBuilder(run, nil, tier.Options{Now: abridged.Start / 1e6, Lasting: true, MostVisits: visits}))
	for slice := range entry.Slices {
		size += must(b.Layer(slice)).Size()
	}
	return size
}
