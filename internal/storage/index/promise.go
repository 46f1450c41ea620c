package index

import (
	"cmp"
	"slices"

	"tidewater/internal/model/record"
)

// Out of memory each candidate's entry is a read of the disk, and most candidates lose their place on the page to later
// ones. Ticks are in memory far more often. So a doc that surely matches is only noted, with the ranks that its ticks
// allow. Enough such promises raise the floor, and in the end only those that still reach it are read, each with its row.

// promise is a live match whose rank is from low to that of the candidate.
type promise struct {
	candidate
	low int64
}

// promises is those of one searcher, in any of its parts.
type promises struct {
	open []promise
	lows []int64 // the highest so far, in descending order: as many as the collector holds
}

// promise takes from a screened leaf the docs that only lack their ranks, unless their entries are at hand.
func (s *searcher) promise(p *pendingLeaf) {
	sure := p.mask
	if p.doubts&doubtTime != 0 {
		sure &= p.timed
	}
	if p.doubts&doubtArea != 0 {
		sure &= p.placed
	}
	if sure == 0 || p.doubts&doubtPage == 0 || !s.order.ByTime() || p.sum.traits&hasStray != 0 || s.plan.root.hasPhrase && !s.phraseFirst(p) {
		return
	}
	if rows := s.segment.rowsOf(p.leaf); s.segment.pages.holds(rows.entriesOf(sure)) {
		return
	}
	t, dead := s.segment.ticks(p.leaf, &p.sum), s.deleted.mask(p.leaf)
	taken := sure&dead | keep(p.leaf, sure&^dead, func(doc uint32) bool {
		span := t.spanOf(doc)
		low, high := s.ranks(record.Span{Start: max(span.Start, p.sum.sorts.Start), End: min(span.End, p.sum.sorts.End)})
		if high >= s.top.ceiling { // an earlier page may have had it
			return false
		}
		if high >= s.top.floor {
			s.promised.open = append(s.promised.open, promise{candidate{high, 0, s.part, doc}, low})
			s.raiseFloor(low)
		}
		return true
	})
	s.matched(p.leaf, taken&^dead)
	p.mask &^= taken
}

// raiseFloor counts one more match that comes after any earlier page, and has at least some rank.
func (s *searcher) raiseFloor(low int64) {
	if ps, size := &s.promised, s.top.size; low > s.top.floor {
		at, _ := slices.BinarySearchFunc(ps.lows, low, func(a, b int64) int { return cmp.Compare(b, a) })
		if ps.lows = slices.Insert(ps.lows, at, low); len(ps.lows) > size {
			ps.lows = ps.lows[:size]
			s.top.overflow()
		}
		if size > 0 && len(ps.lows) == size {
			s.top.reach(ps.lows[size-1])
		}
	}
}

// limitPromises keeps them if too many reach the floor, as where records have dates and no times. The collector can then
// rule out ties.
func (s *searcher) limitPromises() {
	if most := 4*s.top.size + leafDocs; len(s.promised.open) > 2*most {
		if s.dropPromises(); len(s.promised.open) > most {
			s.keepPromises()
		}
	}
}

func (s *searcher) dropPromises() {
	s.promised.open = slices.DeleteFunc(s.promised.open, func(p promise) bool { return p.rank < s.top.floor })
}

// keepPromises offers the promised docs to the collector.
func (s *searcher) keepPromises() {
	s.dropPromises()
	open, size := s.promised.open, s.top.size
	s.promised.open = open[:0]
	for some := range slices.Chunk(open, aheadDocs) {
		for _, p := range some {
			s.parts[p.part].(*reader).warmHead(p.doc >> leafBits)
		}
		for _, p := range some {
			s.parts[p.part].(*reader).wantDoc(p.doc, len(open) <= 3*(size+1))
		}
		for i, p := range some {
			rows := s.parts[p.part].(*reader).rowsOf(p.doc >> leafBits)
			some[i].rank = s.order.Rank(rows.sort(p.doc))
		}
	}
	slices.SortFunc(open, func(a, b promise) int { return cmp.Compare(b.rank, a.rank) })
	if len(open) > size && open[size].rank >= s.top.floor {
		s.top.overflow()
	}
	if size > 0 && len(open) >= size {
		s.top.reach(open[size-1].rank)
	}
	for some := range slices.Chunk(open, aheadDocs) {
		for _, p := range some {
			if p.rank >= s.top.floor {
				s.parts[p.part].warmRow(p.doc)
			}
		}
		for _, p := range some {
			s.top.offer(p.candidate)
		}
	}
}

// wantDoc wants a doc's entry, and perhaps its row. Only the entry says where that is, but rows are of like lengths, and
// short ones lie so near to their entries that one read brings both.
func (s *reader) wantDoc(doc uint32, withRow bool) {
	const margin, nearBytes = 512, 7 * pageBytes
	rows, group := s.rowsOf(doc>>leafBits), doc/packedGroupDocs
	entry := rows.entriesOf(bitOf(doc))
	switch held := s.pages.holds(entry); {
	case held && withRow:
		s.pages.want(rows.extent(doc))
	case !held && withRow && group > 0 && s.layout.packed():
		before := s.rowsOf((group - 1) * packedGroupDocs >> leafBits).shape
		docs := uint64(min(s.layout.Docs-group*packedGroupDocs, packedGroupDocs))
		each := (rows.shape.offset - before.offset - packedGroupDocs*uint64(before.bytes)) / docs
		if back := each*(docs-uint64(doc%packedGroupDocs)) + margin; back <= min(nearBytes, rows.shape.offset) {
			s.pages.want(extent{rows.shape.offset - back, each + 2*margin})
		}
		fallthrough
	default:
		s.pages.want(entry)
	}
}
