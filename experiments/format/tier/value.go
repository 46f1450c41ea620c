package tier

import (
	"math/bits"
	"slices"
)

// A word's value is three lists. Each is in the page if it is short, and otherwise outside it, under a digest.
//
//	uses:    0 | its bits,  or  1 (outside)
//	visits:  0 (the word may be anywhere),  or  1 | narrow | wide
//	narrow:  0 | the bits of the visits at level 0,  or  1 (outside) | the mark of their latest
//	wide:    0 (none),  or  1 | as narrow, for the other levels
//
//	bits of uses:    neighbours, if the tier has them | runs of marks, less 1 | if there are badges and several runs: whether the last has none
//	                 for each run, the latest first: start | badge | length
//	bits of visits:  count | for each: 1 and a tile, or 0 for the tile before (the first has no flag) | square in its tile (6) | mark
//	                 | if the tier says since when: 0, or 1 and how many marks earlier, less 1
//	tile:            1 | its index in the shape,  or  0 | the tile (18) if it is the first, and else how many lie between it and the last

// AllNeighbours passes every word.
const AllNeighbours = ^uint64(0)

const (
	// Up to fewNeighbours are listed, and more than mostNeighbours are not worth their bytes.
	fewNeighbours, mostNeighbours = 9, 48
	allNeighboursCode             = fewNeighbours + 1
)

func putNeighbours(w *bitWriter, n uint64) {
	switch count := bits.OnesCount64(n); {
	case count > mostNeighbours:
		w.number(allNeighboursCode, 2)
	case count > fewNeighbours:
		w.number(allNeighboursCode+1, 2)
		w.put(n, 32)
		w.put(n>>32, 32)
	default:
		for w.number(uint64(count), 2); n != 0; n &= n - 1 {
			w.put(uint64(bits.TrailingZeros64(n)), 6)
		}
	}
}

func getNeighbours(r *bitReader) (n uint64) {
	count := r.number(2)
	switch {
	case count == allNeighboursCode:
		return AllNeighbours
	case count > allNeighboursCode:
		return r.get(32) | r.get(32)<<32
	}
	for range count {
		n |= 1 << r.get(6)
	}
	return n
}

// run is a range of marks, ends included.
type run struct {
	first, last int64
	badge       int16
}

// appendRuns rounds spans out to runs of marks. It joins those that no reader could tell apart.
func (s *Shape) appendRuns(runs []run, spans []Span) []run {
	for i, span := range spans {
		next := run{s.markOf(span.End, s.SpanPrecision), s.markOf(span.Start, s.SpanPrecision), span.Badge & (1<<s.BadgeBits - 1)}
		if s.BadgeBits == 0 || i == MaxSpans-1 {
			next.badge = AnyBadge
		}
		same := slices.IndexFunc(runs, func(r run) bool {
			return r.badge == next.badge && (r.first == next.first || r.badge == AnyBadge && next.first <= r.last+1)
		})
		if same >= 0 {
			runs[same].last = max(runs[same].last, next.last)
		} else {
			runs = append(runs, next)
		}
	}
	return runs
}

// after returns the least mark at which the run after r can start.
func (s *Shape) after(r run) int64 {
	if s.BadgeBits > 0 {
		return r.first
	}
	return r.last + 2
}

func (s *Shape) putUses(w *bitWriter, e *Entry) {
	if s.Neighbours {
		putNeighbours(w, e.Neighbours)
	}
	var room [MaxSpans]run
	runs := s.appendRuns(room[:0], e.Spans)
	if w.number(uint64(len(runs)-1), 0); s.BadgeBits > 0 && len(runs) > 1 {
		w.flag(runs[len(runs)-1].badge == AnyBadge)
	}
	for i, r := range runs {
		if i == 0 {
			putMark(w, r.first, s.orders[firstMarkCode])
		} else {
			w.number(uint64(r.first-s.after(runs[i-1])), s.orders[gapCode])
		}
		if r.badge != AnyBadge {
			w.put(uint64(r.badge), int(s.BadgeBits))
		}
		if w.flag(r.last > r.first) {
			w.number(uint64(r.last-r.first-1), s.orders[lengthCode])
		}
	}
}

// getUses adds the uses to f, or skips them if f is nil.
func (s *Shape) getUses(r *bitReader, f *Finding) {
	neighbours := AllNeighbours
	if s.Neighbours {
		neighbours = getNeighbours(r)
	}
	more := r.number(0)
	endsBare := s.BadgeBits > 0 && more > 0 && r.flag()
	var next run
	for i := uint64(0); i <= more && !r.failed(); i++ {
		if i == 0 {
			next.first = getMark(r, s.orders[firstMarkCode])
		} else {
			next.first = s.after(next) + int64(r.number(s.orders[gapCode]))
		}
		if next.badge = AnyBadge; s.BadgeBits > 0 && (i < more || !endsBare) {
			next.badge = int16(r.get(int(s.BadgeBits)))
		}
		if next.last = next.first; r.flag() {
			next.last += 1 + int64(r.number(s.orders[lengthCode]))
		}
		if f != nil {
			f.Spans = append(f.Spans, Span{s.latestOf(next.last+1, s.SpanPrecision) + 1, s.latestOf(next.first, s.SpanPrecision), next.badge})
		}
	}
	if f != nil {
		f.Neighbours |= neighbours
	}
}

func (s *Shape) putVisits(w *bitWriter, visits []Visit) {
	w.number(uint64(len(visits)), 1)
	for i, v := range visits {
		if tile := v.Square.tile(); i == 0 || w.flag(tile != visits[i-1].Square.tile()) {
			switch at := slices.Index(s.tiles, tile); {
			case w.flag(at >= 0):
				w.number(uint64(at), 1)
			case i == 0:
				w.put(uint64(tile), tileBits)
			default:
				w.number(uint64(tile-visits[i-1].Square.tile()-1), s.orders[tileCode])
			}
		}
		w.put(uint64(v.Square), levelBits)
		mark := s.markOf(v.Time, s.VisitPrecision)
		putMark(w, mark, s.orders[visitCode])
		if more := s.markOf(v.Since, s.VisitPrecision) - mark; s.Since && w.flag(more > 0) {
			w.number(uint64(more-1), s.VisitPrecision)
		}
	}
}

// getVisits reads visits, and passes on each that may have begun by some time, with its mark.
func (s *Shape) getVisits(r *bitReader, by int64, visit func(Square, int64)) {
	var tile uint32
	for i, count := uint64(0), r.number(1); i < count && !r.failed(); i++ {
		switch {
		case i > 0 && !r.flag():
		case r.flag():
			if at := r.number(1); at < uint64(len(s.tiles)) {
				tile = s.tiles[at]
			} else {
				r.fail()
			}
		case i == 0:
			tile = uint32(r.get(tileBits))
		default:
			tile += 1 + uint32(r.number(s.orders[tileCode]))
		}
		square := Square(tile<<levelBits) | Square(r.get(levelBits))
		mark := getMark(r, s.orders[visitCode])
		oldest := mark
		if s.Since && r.flag() {
			oldest += 1 + int64(r.number(s.VisitPrecision))
		}
		if !s.Since || s.latestOf(oldest+1, s.VisitPrecision) < by {
			visit(square, mark)
		}
	}
}

// latestIn reads visits, and returns the latest time of those that a search can match.
func (s *Shape) latestIn(r *bitReader, w *Want) int64 {
	best := Whenever
	s.getVisits(r, w.Until, func(square Square, mark int64) {
		if mark < best && w.Area.Touches(square) {
			best = mark
		}
	})
	if best == Whenever {
		return Never
	}
	return s.latestOf(best, s.VisitPrecision)
}
