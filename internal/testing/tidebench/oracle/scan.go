package oracle

import (
	"iter"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"tidewater/internal/local/corpus"
)

// A tally is what a scan found for one search. Only holders looks at the archives that were missing.
type tally struct {
	limit        int
	sure, unsure int64
	first        map[wording][]position // the first page of the sure matches of each wording
	byTime       []position             // first[wording{}], without a look-up for every match
	groups       groups
	holders      []bool     // by archive: it has a sure match
	unloaded     []position // the first match, if any, of those that are unsure because their load never ended
}

func (o *Oracle) newTallies(searches []Search) []tally {
	tallies := make([]tally, len(searches))
	for i := range tallies {
		tallies[i] = tally{limit: searches[i].Query.PageSize(), first: map[wording][]position{}, groups: groups{}, holders: make([]bool, len(o.names))}
	}
	return tallies
}

func (t *tally) place(p position) {
	first := t.first[p.Wording]
	at, _ := slices.BinarySearchFunc(first, p, position.compare)
	t.first[p.Wording] = slices.Insert(first, at, p)[:min(len(first)+1, t.limit)]
	t.byTime = t.first[wording{}]
}

func (t *tally) noteUnloaded(matches ...position) {
	for _, p := range matches {
		if t.unloaded == nil || p.compare(t.unloaded[0]) < 0 {
			t.unloaded = []position{p}
		}
	}
}

// contenders returns the sure matches that may belong on the page.
func (t *tally) contenders() []position {
	return slices.Concat(slices.Collect(maps.Values(t.first))...)
}

func (t *tally) add(o *tally) {
	t.sure, t.unsure = t.sure+o.sure, t.unsure+o.unsure
	for _, p := range o.contenders() {
		t.place(p)
	}
	t.noteUnloaded(o.unloaded...)
	for key, n := range o.groups {
		t.groups.add(key, n.Sure, n.Unsure)
	}
	for archive, holds := range o.holders {
		t.holders[archive] = t.holders[archive] || holds
	}
}

// A stretch is the records of one archive with indexes in [from, to).
type stretch struct {
	archive  int
	from, to uint64
	changed  bool // only those that a write has named
}

const stretchSize = 100_000

// A scanner is one core's part of a scan.
type scanner struct {
	*Oracle
	searches []Search
	sieve    *sieve
	tallies  []tally
	tried    []uint64 // by search: the serial of the last version tried against it
	serial   uint64
	record   corpus.Record
	leads    []lead
}

// everything yields all records.
func (o *Oracle) everything(yield func(stretch) bool) {
	for archive := range o.names {
		size := uint64(o.corpus.Members[archive].Size)
		if !yield(stretch{archive, size, math.MaxUint64, true}) || !yield(stretch{archive, uint64(o.skipped * float64(size)), size, false}) {
			return
		}
	}
}

// scan generates every version of some records, on all cores, and tries it against the searches.
func (o *Oracle) scan(searches []Search, records iter.Seq[stretch]) []tally {
	sieve, stretches := newSieve(o.corpus, searches), make(chan stretch)
	scanners := make([]*scanner, runtime.GOMAXPROCS(0))
	var scanning sync.WaitGroup
	for i := range scanners {
		s := &scanner{Oracle: o, searches: searches, sieve: sieve, tallies: o.newTallies(searches), tried: make([]uint64, len(searches))}
		scanners[i] = s
		scanning.Go(func() {
			for next := range stretches {
				s.scanStretch(next)
			}
		})
	}
	for s := range records {
		for ; !s.changed && s.to-s.from > stretchSize; s.to -= stretchSize {
			stretches <- stretch{s.archive, s.to - stretchSize, s.to, false}
		}
		stretches <- s
	}
	close(stretches)
	scanning.Wait()
	for _, s := range scanners[1:] {
		for i := range searches {
			scanners[0].tallies[i].add(&s.tallies[i])
		}
	}
	return scanners[0].tallies
}

// scanStretch goes backwards, as later indexes tend to be newer and so few records displace a page.
func (s *scanner) scanStretch(part stretch) {
	changes := s.history.between(part.archive, part.from, part.to)
	size := uint64(s.corpus.Members[part.archive].Size)
	for index := part.to; index > part.from && (!part.changed || len(changes) > 0); {
		if index--; part.changed {
			index = changes[len(changes)-1].Index
		}
		first := len(changes)
		for first > 0 && changes[first-1].Index == index {
			first--
		}
		for version := range s.lives(corpus.Key{Archive: part.archive, Index: index}, index < size, changes[first:]) {
			s.try(&version)
		}
		changes = changes[:first]
	}
}

func (s *scanner) try(version *life) {
	r, archive := &s.record, &s.corpus.Members[version.Archive]
	s.corpus.Fill(r, version.Version)
	var box corpus.Box
	if len(r.Footprint.Points) > 0 {
		box = corpus.Bounds(r.Footprint.Points)
	}
	s.serial++
	s.leads = s.sieve.appendLeads(s.leads[:0], r, box)
	for _, l := range s.leads {
		if !l.box.Meets(box) || s.tried[l.search] == s.serial {
			continue
		}
		s.tried[l.search] = s.serial
		search, t := &s.searches[l.search], &s.tallies[l.search]
		if search.missing[r.Archive] && t.holders[r.Archive] {
			continue
		}
		found := min(version.shows(search), matches(search.Query, archive, r))
		if found == no || wasPassed(search.Query, r, s.names[r.Archive], archive) {
			continue
		}
		if found == yes && s.unloaded[r.Archive] && r.Stamp == 0 {
			if found = unsure; !search.missing[r.Archive] {
				t.noteUnloaded(positionOf(search.Query, r, s.names[r.Archive], archive.ID(r.Index)))
			}
		}
		if found == yes {
			t.holders[r.Archive] = true
		}
		if search.missing[r.Archive] {
			continue
		}
		t.groups.count(search.Query.GroupBy, r, s.names[r.Archive], found)
		switch {
		case found == unsure:
			t.unsure++
		case search.visit != nil:
			search.visit(r)
		case search.Query.GroupBy != "": // it has no page
			t.sure++
		default:
			t.sure++
			if len(t.byTime) < t.limit || rank(search.Query, r.Start) >= t.byTime[t.limit-1].Rank {
				t.place(positionOf(search.Query, r, s.names[r.Archive], archive.ID(r.Index)))
			}
		}
	}
}
