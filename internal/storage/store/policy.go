package store

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"tidewater/internal/storage/index"
)

const (
	// growth is how many times larger than its largest input a merge's output must
	// be, so a record is rewritten about log(archive) / log(growth) times.
	growth = 6
	// tidyGrowth takes its place once writes have paused. Each segment costs every
	// search a few cache misses, and small ones take half as much disk again.
	tidyGrowth = 4.0 / 3
	// A segment is rewritten alone once one in wasteShare of its records, or of their bytes, is deleted.
	wasteShare = 3
	// manySegments is the number of segments waiting for a merge at which writers lend a hand.
	manySegments = 32
)

// policy chooses the segments of the next merge, by the pace of the writes and by whether a long merge may begin.
// It changes no segment. Each pick is called with the turn, and is given what candidatesLocked returns.
type policy struct {
	limits  *limits
	current *current
	long    *longMerges

	pace atomic.Int32 // steady, loading or building; see load.go
}

// candidate is a segment that a merge may take.
type candidate struct {
	part, live int
	size       int // see limits.size
	bytes      int64
	wasteful   bool
}

// size is the room that a part takes in a merge, counted in records: its live ones, or more if it
// has a greater share of the bytes or terms that one segment may hold. So one limit caps all three.
func (l limits) size(part index.Part) int {
	seg, ok := part.Source.(*index.Segment)
	if !ok || live(part) == 0 {
		return live(part)
	}
	return int(float64(l.weight(live(part), seg.Size(), seg.Fullness())) * max(l.dearness, 1))
}

func (l limits) weight(records int, bytes int64, fullness float64) int {
	return max(records, int(math.Ceil(max(fullness, float64(bytes)/float64(l.bytes))*float64(l.segment))))
}

// Weight is the room that a segment with so many live records takes in a merge, whose inputs may have index.MaxDocs of it.
func Weight(records int, bytes int64, fullness float64) int {
	return standardLimits.weight(records, bytes, fullness)
}

// candidatesLocked returns the listed segments that no merge has and that fit accepts, smallest first.
func (p *policy) candidatesLocked(fit func(seg *segment, live int) bool) []candidate {
	snap := p.current.Load()
	var idle []candidate
	for i, part := range snap.parts {
		if seg := snap.origins[i].segment; snap.listed(i) && !snap.fenced(i) && !seg.merging && fit(seg, live(part)) {
			idle = append(idle, candidate{i, live(part), p.limits.size(part), seg.Size(), wasteful(part) || seg.hollow.Load()})
		}
	}
	slices.SortStableFunc(idle, func(a, b candidate) int { return cmp.Compare(a.size, b.size) })
	return idle
}

func wasteful(part index.Part) bool {
	_, isSegment := part.Source.(*index.Segment)
	return isSegment && part.Deleted.Len()*wasteShare >= part.Source.Len()
}

func total(chosen []candidate) (sum int) {
	for _, c := range chosen {
		sum += c.live
	}
	return sum
}

func totalSize(chosen []candidate) (sum int) {
	for _, c := range chosen {
		sum += c.size
	}
	return sum
}

// atPace returns the pick for the writes as they come now, and whether those are a sorted build.
func (p *policy) atPace() (pick func(idle []candidate) []candidate, inBuild bool) {
	switch p.pace.Load() {
	case building:
		return p.pickInBuild, true
	case loading:
		return p.pickInLoad, false
	}
	return func(idle []candidate) []candidate { return p.pickTier(idle, growth) }, false
}

func (p *policy) pickInPause(idle []candidate) []candidate { return p.pickTier(idle, tidyGrowth) }

func (p *policy) pickTier(idle []candidate, factor float64) []candidate {
	most := p.limits.segment
	if !p.long.mayStartLocked() {
		most = p.limits.longMerge()
	}
	return p.limits.tier(idle, most, factor)
}

func (p *policy) pickWasteful(idle []candidate) []candidate {
	for i, c := range idle {
		if c.wasteful && p.long.mayRewriteLocked(c) {
			return idle[i : i+1]
		}
	}
	return nil
}

// tier returns the longest run of smallest segments, whose sizes come to at most most, that
// is worth merging: it grows by factor, or doubles and reaches its final size. A
// full segment never grows, so none is made with much room to spare.
func (l limits) tier(idle []candidate, most int, factor float64) (chosen []candidate) {
	var records, weight int
	for i, c := range idle {
		if records += c.size; records > most {
			break
		}
		size := max(c.size, l.tiny)
		weight += size
		if !l.full(records) && float64(weight) >= factor*float64(size) ||
			records > l.segment/8*7 && float64(weight) >= min(factor, 2)*float64(size) {
			chosen = idle[:i+1]
		}
	}
	return chosen
}

// full reports whether a segment is too large to be merged with its like.
func (l limits) full(records int) bool { return records > l.segment/2 }

// fragmented is a quick test, with no lock, of whether pickSmallest may find work.
func (p *policy) fragmented() bool { return p.current.Load().lineup.small > manySegments }

// pickSmallest chooses the cheapest merge that reduces the number of small segments.
func (p *policy) pickSmallest(idle []candidate) []candidate {
	if len(idle) < manySegments || p.limits.full(idle[manySegments-1].size) {
		return nil
	}
	if p.pace.Load() == building && p.limits.isRun(idle[manySegments-1]) {
		return p.pickRuns(idle, 2)
	}
	chosen := idle[:2*growth]
	for totalSize(chosen) > p.limits.segment {
		chosen = chosen[:len(chosen)-1]
	}
	return chosen
}
