package main

import (
	"math"
	"slices"
	"sync/atomic"

	"tidewater/experiments/mixquery"
	"tidewater/internal/geo"
	"tidewater/internal/kit/corpus"
	"tidewater/internal/kit/mix"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// kinds are measured in this order. "bay, no words" is the least that cells alone could leave.
var kinds = []string{"bay", "bay, no words", "area", "rare", "phrase", "prefix", "sea", "everywhere", "absent", "common-phrase", "ids"}

// trial is a query and the archives that a scan finds a match in.
type trial struct {
	kind    string
	query   *query.Query
	holders []atomic.Bool
}

// trials are filed under something that every match must have, to shorten the scan.
type trials struct {
	all                  []*trial
	byWord, byStem, byID map[string][]*trial
	byDegree             map[[2]int][]*trial
}

const stemSize = 5

func newTrials(c *corpus.Corpus) *trials {
	ts := &trials{
		byWord: map[string][]*trial{}, byStem: map[string][]*trial{}, byID: map[string][]*trial{}, byDegree: map[[2]int][]*trial{},
	}
	for _, kind := range kinds {
		recipe, count := kind, uint64(100)
		if kind == "bay" || kind == "bay, no words" {
			recipe, count = "bay", 1000
		}
		m := must(mix.New(c, recipe, c.Seed))
		for n := range count {
			drawn := m.Query(n)
			if kind == "bay, no words" {
				drawn.Words = nil
			}
			t := &trial{kind: kind, query: must(mixquery.Translate(drawn)), holders: make([]atomic.Bool, c.Archives)}
			ts.file(t, drawn)
		}
	}
	return ts
}

func (ts *trials) file(t *trial, drawn *mix.Query) {
	ts.all = append(ts.all, t)
	switch {
	case len(drawn.Words) > 0:
		word := slices.Max(drawn.Words).String()
		ts.byWord[word] = append(ts.byWord[word], t)
	case drawn.Prefix != "":
		stem := drawn.Prefix[:min(len(drawn.Prefix), stemSize)]
		ts.byStem[stem] = append(ts.byStem[stem], t)
	case drawn.IDs != nil:
		for _, id := range drawn.IDs {
			ts.byID[id] = append(ts.byID[id], t)
		}
	default:
		eachDegree(must(geo.ParseGeoJSON(drawn.AppendArea(nil))).Bounds(), func(at [2]int) {
			ts.byDegree[at] = append(ts.byDegree[at], t)
		})
	}
}

func eachDegree(b geo.Box, visit func([2]int)) {
	for x := math.Floor(b.West); x <= b.East; x++ {
		for y := math.Floor(b.South); y <= b.North; y++ {
			visit([2]int{int(x), int(y)})
		}
	}
}

func (ts *trials) findHolders(archive int, records []*record.Record) {
	for _, r := range records {
		bounds := r.Shape.Bounds()
		try := func(list []*trial) {
			for _, t := range list {
				near := t.query.Intersects == nil || t.query.Intersects.Bounds().Intersects(bounds)
				if near && !t.holders[archive].Load() && t.query.Match(r) {
					t.holders[archive].Store(true)
				}
			}
		}
		for word := range r.Words() {
			try(ts.byWord[word])
			try(ts.byStem[word[:min(len(word), stemSize)]])
		}
		try(ts.byID[r.ID])
		eachDegree(bounds, func(at [2]int) { try(ts.byDegree[at]) })
	}
}
