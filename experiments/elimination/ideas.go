package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewater/internal/geo"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/record"
)

// sparse are the most records that a cell with joint keys may have.
var sparse = [...]int{0, 1, 10, 100, 1000}

// keyIdeas measures keys that manifests do without, at their best: as exact sets.
type keyIdeas struct {
	words, pairs         atomic.Int64
	bayTrials            atomic.Int64
	jointKeys, jointLeft [len(sparse)]atomic.Int64
}

// jointCell is the records whose footprints start in one square of a third of a degree.
type jointCell struct {
	box     geo.Box
	span    record.Span
	records int
	words   map[string]bool // until there are too many records
}

func (k *keyIdeas) add(ts *trials, records []*record.Record) {
	var words, pairs filter.Counter
	byPlace := map[[2]float64]*jointCell{}
	for _, r := range records {
		for field := range strings.SplitSeq(r.Text, "\n") {
			before := uint64(0)
			for word := range strings.SplitSeq(field, " ") {
				if before != 0 {
					pairs.Add(filter.NewKey(xxh3.HashStringSeed(word, before)))
				}
				before = xxh3.HashString(word)
				words.Add(filter.NewKey(before))
			}
		}
		for b := range r.Shape.Boxes {
			at := [2]float64{math.Floor(3 * b.West), math.Floor(3 * b.South)}
			if byPlace[at] == nil {
				byPlace[at] = &jointCell{box: b, span: r.Span, words: map[string]bool{}}
			}
			byPlace[at].add(b, r)
		}
	}
	k.words.Add(int64(words.Count()))
	k.pairs.Add(int64(pairs.Count()))
	var cells []*jointCell
	for _, c := range byPlace {
		cells = append(cells, c)
		for i, most := range sparse {
			if c.records <= most {
				k.jointKeys[i].Add(int64(len(c.words)))
			}
		}
	}
	for _, t := range ts.all {
		if t.kind == "bay" {
			k.try(t, cells)
		}
	}
}

func (c *jointCell) add(b geo.Box, r *record.Record) {
	c.box, c.span = c.box.Union(b), c.span.Union(r.Span)
	if c.records++; c.records <= sparse[len(sparse)-1] {
		for word := range r.Words() {
			c.words[word] = true
		}
	}
}

func (k *keyIdeas) try(t *trial, cells []*jointCell) {
	k.bayTrials.Add(1)
	q, words := t.query, t.query.ScoredWords()
	var left [len(sparse)]bool
	for _, c := range cells {
		if c.span.Overlaps(q.Span) && q.Intersects.Bounds().Intersects(c.box) && q.Intersects.Relate(c.box) != geo.Outside {
			lacks := slices.ContainsFunc(words, func(w string) bool { return !c.words[w] })
			for i, most := range sparse {
				left[i] = left[i] || c.records > most || !lacks
			}
		}
	}
	for i := range left {
		if left[i] {
			k.jointLeft[i].Add(1)
		}
	}
}

func (k *keyIdeas) report(archives int) {
	n := int64(archives)
	fmt.Printf("a node has on average %d words and %d pairs of words\n", k.words.Load()/n, k.pairs.Load()/n)
	for i, most := range sparse {
		fmt.Printf("joint keys for cells of up to %d records: %d keys a node, and a bay query leaves %.1f\n",
			most, k.jointKeys[i].Load()/n, float64(k.jointLeft[i].Load()*n)/float64(k.bayTrials.Load()))
	}
}
