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
//	bits of uses:    neighbours, if the tier has them | runs of marks, less 1 | for each, the latest first: start | length
//	bits of visits:  count | for each: 1 and a tile, or 0 for the tile before (the first has no flag) | square in its tile (6) | mark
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
type run struct{ first, last int64 }

// appendRuns rounds spans out to runs of marks that do not touch.
func (s *Shape) appendRuns(runs []run, spans []Span) []run {
	for _, span := range spans {
		next := run{s.markOf(span.End, s.SpanPrecision), s.markOf(span.Start, s.SpanPrecision)}
		if last := len(runs) - 1; last >= 0 && next.first <= runs[last].last+1 {
			runs[last].last = max(runs[last].last, next.last)
		} else {
			runs = append(runs, next)
		}
	}
	return runs
}

func (s *Shape) putUses(w *bitWriter, e *Entry) {
	if s.Neighbours {
		putNeighbours(w, e.Neighbours)
	}
	var room [MaxSpans]run
	runs := s.appendRuns(room[:0], e.Spans)
	w.number(uint64(len(runs)-1), 0)
	for i, r := range runs {
		if i == 0 {
			putMark(w, r.first, s.orders[firstMarkCode])
		} else {
			w.number(uint64(r.first-runs[i-1].last-2), s.orders[gapCode])
		}
		if w.flag(r.last > r.first) {
			w.number(uint64(r.last-r.first-1), s.orders[lengthCode])
		}
	}
}

// getUses adds the uses to f, or skips them if f is nil.
func (s *Shape) getUses(r *bitReader, f *Finding) {
	neighbours, last := AllNeighbours, int64(0)
	if s.Neighbours {
		neighbours = getNeighbours(r)
	}
	for i, more := uint64(0), r.number(0); i <= more && !r.failed(); i++ {
		first := last + 2
		if i == 0 {
			first = getMark(r, s.orders[firstMarkCode])
		} else {
			first += int64(r.number(s.orders[gapCode]))
		}
		if last = first; r.flag() {
			last += 1 + int64(r.number(s.orders[lengthCode]))
		}
		if f != nil {
			f.Spans = append(f.Spans, Span{s.latestOf(last+1, s.SpanPrecision) + 1, s.latestOf(first, s.SpanPrecision)})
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
		putMark(w, s.markOf(v.Time, s.VisitPrecision), s.orders[visitCode])
	}
}

// getVisits reads visits, and passes each on with its mark.
func (s *Shape) getVisits(r *bitReader, visit func(Square, int64)) {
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
		visit(square, getMark(r, s.orders[visitCode]))
	}
}

// latestIn reads visits, and returns the latest time of those that an area touches.
func (s *Shape) latestIn(r *bitReader, area Area) int64 {
	best := Whenever
	s.getVisits(r, func(square Square, mark int64) {
		if mark < best && area.Touches(square) {
			best = mark
		}
	})
	if best == Whenever {
		return Never
	}
	return s.latestOf(best, s.VisitPrecision)
}
