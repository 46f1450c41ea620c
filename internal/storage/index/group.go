package index

import (
	"math/bits"
	"slices"
	"sync"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/record"
)

const (
	// maxNotes is how many notes one search keeps for one segment. Further ones go straight to the counters.
	maxNotes = 1 << 16
	// A segment's cached notes may take a byte for each doc, plus keptNoteBytes. Each counts as noteBytes, plus its
	// text.
	keptNoteBytes, noteBytes = 16 << 10, 48
)

// grouper counts a search's matches by bucket, such as a month or a tile, for each of the page's groupings. It gathers
// the matches of one part, and then goes through them once for each grouping. A part's counts are first kept as notes,
// so that a segment can cache them, and then added to the counters.
type grouper struct {
	counters []bucket.Counter // empty unless the search has groupings
	gathers  bool             // matches are wanted, for the counters or for rankPart
	matches  setBuilder
	// notes holds the counts for the current part. They are complete only if there are no more than maxNotes.
	notes []note
	sign  int64 // 1, or -1 while newly deleted docs are subtracted from cached notes
	slots slots
	// Scratch space for one grouping.
	undecided set
	byLeaf    []taggedLeaf
}

// note is an amount to add to one bucket of one grouping or, if keyless, to its count of the docs that are in no
// bucket.
type note struct {
	grouping int
	keyless  bool
	bucket.Bucket
}

func countersOf(groupings []bucket.Grouping) (counters []bucket.Counter) {
	for i := range groupings {
		counters = append(counters, bucket.Counter{Grouping: &groupings[i]})
	}
	return counters
}

func mergeCounters(into, from []bucket.Counter) {
	for i := range from {
		into[i].Merge(&from[i])
	}
}

func (g *grouper) active() bool { return g.gathers }

// matched counts some live docs of a leaf.
func (s *searcher) matched(leaf uint32, mask uint64) {
	if s.collected != nil {
		s.collected[leaf] |= mask
	}
	if s.count += int64(bits.OnesCount64(mask)); s.groups.active() {
		s.groups.matches.add(leaf, mask)
	}
}

// apply gives a note to its counter.
func (g *grouper) apply(n note) {
	if c := &g.counters[n.grouping]; n.keyless {
		c.Overflow += n.Count
	} else {
		c.Add(n.Key, n.Count)
	}
}

// take keeps a note until the segment is done, or applies it if there are too many.
func (g *grouper) take(n note) {
	switch n.Count *= g.sign; {
	case n.Count == 0:
	case len(g.notes) <= maxNotes || g.sign < 0:
		g.notes = append(g.notes, n)
	default:
		g.apply(n)
	}
}

// takeRecord notes the buckets of a record under one grouping.
func (g *grouper) takeRecord(grouping int, r *record.Record) {
	keyless := int64(1)
	g.counters[grouping].Grouping.KeysOf(r, func(key bucket.Key) {
		keyless = 0
		g.take(note{grouping: grouping, Bucket: bucket.Bucket{Key: key, Count: 1}})
	})
	g.take(note{grouping, true, bucket.Bucket{Count: keyless}})
}

// compact adds up the notes of each bucket.
func (g *grouper) compact() {
	order := func(a, b note) int {
		if by := 2*(a.grouping-b.grouping) + int(bit(a.keyless)) - int(bit(b.keyless)); by != 0 {
			return by
		}
		return a.Key.Compare(b.Key)
	}
	slices.SortFunc(g.notes, order)
	sums := g.notes[:0]
	for _, n := range g.notes {
		if last := len(sums) - 1; last >= 0 && order(sums[last], n) == 0 {
			sums[last].Count += n.Count
		} else {
			sums = append(sums, n)
		}
	}
	g.notes = slices.DeleteFunc(sums, func(n note) bool { return n.Count == 0 })
}

// groupPart searches one part for a request with groupings, and adds its counts to the counters.
func (s *searcher) groupPart(part contents) {
	g := &s.groups
	g.notes, g.sign = g.notes[:0], 1
	g.matches.start(uint32(s.request.parts[s.part].Source.Len()))
	if slices.ContainsFunc(g.counters, func(c bucket.Counter) bool { return c.Grouping.ReadsProperties() }) {
		part.search(s)
		matches := g.matches.finish()
		for i := range g.counters {
			s.groupByValues(&g.counters[i], matches)
		}
		return
	}
	switch part := part.(type) {
	case *View:
		part.search(s)
		part.group(s, g.matches.finish())
	case *reader:
		part.searchGrouped(s)
	}
	for _, n := range g.notes {
		g.apply(n)
	}
}

// searchGrouped searches a segment, and leaves its counts in the notes. It caches those of a costly search, so that a
// repeat need only subtract the docs deleted since, as with a tally.
func (seg *reader) searchGrouped(s *searcher) {
	d, ok := s.screen(&seg.root, s.allDoubts())
	if !ok {
		return
	}
	g, before, steps, key := &s.groups, s.count, s.poll.total, s.tallyKey(d)
	t, known := seg.groupTallies.get(key)
	gone, related := s.deleted.since(t.deleted)
	if known = known && related && !seg.staleTags && !seg.staleFor(s.request.query); known {
		g.notes, s.count = append(g.notes, t.notes...), before+t.count
		if len(gone) == 0 {
			return
		}
		if g.sign = -1; s.enter(seg) {
			s.count = before + t.count - s.countAmong(gone, d)
		}
	} else {
		seg.search(s)
	}
	seg.group(s, g.matches.finish())
	whole := known || len(g.notes) <= maxNotes
	if g.compact(); s.poll.err == nil && whole && (known || s.poll.total-steps >= tallySteps) {
		seg.groupTallies.put(key, groupTally{tally{s.count - before, s.deleted.version()}, slices.Clone(g.notes), 0}, seg.Len()+keptNoteBytes)
	}
}

// groupTally is a tally with its buckets.
type groupTally struct {
	tally
	notes []note
	bytes int
}

// groupTallies is one segment's cache of grouped counts.
type groupTallies struct {
	mu    sync.Mutex
	all   map[tallyKey]groupTally
	bytes int
}

func (ts *groupTallies) get(key tallyKey) (groupTally, bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t, ok := ts.all[key]
	return t, ok
}

// put stores t, and evicts others at random until all fit in most bytes.
func (ts *groupTallies) put(key tallyKey, t groupTally, most int) {
	t.bytes = noteBytes * (len(t.notes) + 3)
	for _, n := range t.notes {
		t.bytes += len(n.Key.Text)
	}
	if t.bytes > most {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.all == nil {
		ts.all = map[tallyKey]groupTally{}
	}
	ts.bytes += t.bytes - ts.all[key].bytes
	delete(ts.all, key)
	for chance, other := range ts.all {
		if ts.bytes <= most {
			break
		}
		ts.bytes -= other.bytes
		delete(ts.all, chance)
	}
	ts.all[key] = t
}
