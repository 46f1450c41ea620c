package tier

import (
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// A word's value is three lists. Each is in the page if it is short, and otherwise outside it, under a digest.
//
//	uses:    0 | its bits,  or  1 (outside)
//	visits:  0 (the word may be anywhere),  or  1 | narrow | wide
//	narrow:  0 | the bits of the visits at level 0,  or  1 (outside) | the mark of their latest
//	wide:    0 (none),  or  1 | as narrow, for the other levels
//
//	bits of uses:    neighbours, if the tier has them | stretches of marks, less 1 | if there are badges and several stretches: whether the last has none
//	                 for each stretch, the latest first: start | badge | length
//	bits of visits:  count | for each: 1 and a tile, or 0 for the tile before (the first has no flag) | square in its tile (6) | mark
//	                 | if the tier says since when: 0, or 1 and how many marks earlier, less 1
//	tile:            1 | its index in the shape,  or  0 | the tile (18) if it is the first, and else how many lie between it and the last

const (
	// Up to fewNeighbours are listed, and more than mostNeighbours are not worth their bytes.
	fewNeighbours, mostNeighbours = 9, 48
	allNeighboursCode             = fewNeighbours + 1
)

func putNeighbours(w *bitWriter, n entry.Neighbours) {
	switch count := bits.OnesCount64(uint64(n)); {
	case count > mostNeighbours:
		w.number(allNeighboursCode, 2)
	case count > fewNeighbours:
		w.number(allNeighboursCode+1, 2)
		w.put(uint64(n), 32)
		w.put(uint64(n>>32), 32)
	default:
		for w.number(uint64(count), 2); n != 0; n &= n - 1 {
			w.put(uint64(bits.TrailingZeros64(uint64(n))), 6)
		}
	}
}

func getNeighbours(r *bitReader) (n entry.Neighbours) {
	count := r.number(2)
	switch {
	case count == allNeighboursCode:
		return entry.AllNeighbours
	case count > allNeighboursCode:
		return entry.Neighbours(r.get(32) | r.get(32)<<32)
	}
	for range count {
		n |= 1 << r.get(6)
	}
	return n
}

// stretch is a range of marks, ends included.
type stretch struct {
	first, last int64
	badge       int16
}

// takes reports whether r can stand for a stretch that starts no earlier, if it is made as long.
func (r stretch) takes(next stretch) bool {
	return r.badge == next.badge && (r.first == next.first || r.badge == entry.AnyBadge && next.first <= r.last+1)
}

// appendStretches rounds spans out to stretches of marks. It joins those that no reader could tell apart.
func (s *Shape) appendStretches(stretches []stretch, spans []entry.Span) []stretch {
	for i, span := range spans {
		next := stretch{s.markOf(span.End, s.spanPrecision), s.markOf(span.Start, s.spanPrecision), span.Badge & (1<<s.badgeBits - 1)}
		if s.badgeBits == 0 || i == entry.MaxSpans-1 {
			next.badge = entry.AnyBadge
		}
		same := len(stretches) - 1
		for same > 0 && stretches[same].badge != next.badge && stretches[same-1].first == next.first {
			same--
		}
		if same >= 0 && stretches[same].takes(next) {
			stretches[same].last = max(stretches[same].last, next.last)
		} else {
			stretches = append(stretches, next)
		}
	}
	return stretches
}

// after returns the least mark at which the stretch after r can start.
func (s *Shape) after(r stretch) int64 {
	if s.badgeBits > 0 {
		return r.first
	}
	return r.last + 2
}

func (s *Shape) putUses(w *bitWriter, e *entry.Entry) {
	if s.neighbours {
		putNeighbours(w, e.Neighbours)
	}
	var room [entry.MaxSpans]stretch
	stretches := s.appendStretches(room[:0], e.Spans)
	if w.number(uint64(len(stretches)-1), 0); s.badgeBits > 0 && len(stretches) > 1 {
		w.flag(stretches[len(stretches)-1].badge == entry.AnyBadge)
	}
	for i, r := range stretches {
		if i == 0 {
			putMark(w, r.first, s.orders[firstMarkCode])
		} else {
			w.number(uint64(r.first-s.after(stretches[i-1])), s.orders[gapCode])
		}
		if r.badge != entry.AnyBadge {
			w.put(uint64(r.badge), int(s.badgeBits))
		}
		if w.flag(r.last > r.first) {
			w.number(uint64(r.last-r.first-1), s.orders[lengthCode])
		}
	}
}

// getUses adds the uses to f, or skips them if f is nil.
func (s *Shape) getUses(r *bitReader, f *Finding) {
	neighbours := entry.AllNeighbours
	if s.neighbours {
		neighbours = getNeighbours(r)
	}
	more := r.number(0)
	if more >= entry.MaxSpans {
		r.fail()
	}
	endsBare := s.badgeBits > 0 && more > 0 && r.flag()
	var next stretch
	for i := uint64(0); i <= more && !r.failed(); i++ {
		if i == 0 {
			next.first = getMark(r, s.orders[firstMarkCode])
		} else {
			next.first = s.after(next) + int64(r.number(s.orders[gapCode]))
		}
		if next.badge = entry.AnyBadge; s.badgeBits > 0 && (i < more || !endsBare) {
			next.badge = int16(r.get(int(s.badgeBits)))
		}
		if next.last = next.first; r.flag() {
			next.last += 1 + int64(r.number(s.orders[lengthCode]))
		}
		if f != nil {
			f.Spans = append(f.Spans, entry.Span{Start: s.latestOf(next.last+1, s.spanPrecision) + 1, End: s.latestOf(next.first, s.spanPrecision), Badge: next.badge})
		}
	}
	if f != nil {
		f.Neighbours |= neighbours
	}
}

// putVisits takes the shape's tiles too, decoded.
func (s *Shape) putVisits(w *bitWriter, visits []entry.Visit, tiles []uint32) {
	w.number(uint64(len(visits)), 1)
	for i, v := range visits {
		if tile := v.Square.Tile(); i == 0 || w.flag(tile != visits[i-1].Square.Tile()) {
			switch at := slices.Index(tiles, tile); {
			case w.flag(at >= 0):
				w.number(uint64(at), 1)
			case i == 0:
				w.put(uint64(tile), cells.TileBits)
			default:
				w.number(uint64(tile-visits[i-1].Square.Tile()-1), s.orders[tileCode])
			}
		}
		w.put(uint64(v.Square), cells.LevelBits)
		mark := s.markOf(v.Time, s.visitPrecision)
		putMark(w, mark, s.orders[visitCode])
		if more := s.markOf(v.Since, s.visitPrecision) - mark; s.since && w.flag(more > 0) {
			w.number(uint64(more-1), s.visitPrecision)
		}
	}
}

// latestIn reads visits, and returns the latest time of those in an area that may have begun by some time.
func (s *Shape) latestIn(r *bitReader, area cells.Area, by int64) int64 {
	var tile uint32
	best, near := entry.Whenever, uint64(0) // the lowest mark so far, and the tile's squares that the area touches
	for i, count := uint64(0), r.number(1); i < count && !r.failed(); i++ {
		if i == 0 || r.flag() {
			tile = s.getTile(r, tile, i == 0)
			near = area.InTile(tile)
		}
		next := r.peek()
		wanted := near>>(next%(1<<cells.LevelBits))&1 != 0
		if size := s.visitSize(next); !wanted && size <= 57 {
			r.at += size
			continue
		}
		r.at += cells.LevelBits
		mark := getMark(r, s.orders[visitCode])
		oldest := mark
		if s.since && r.flag() {
			oldest += 1 + int64(r.number(s.visitPrecision))
		}
		if wanted && mark < best && (!s.since || s.latestOf(oldest+1, s.visitPrecision) < by) {
			best = mark
		}
	}
	if best == entry.Whenever {
		return entry.Never
	}
	return s.latestOf(best, s.visitPrecision)
}

// visitSize returns the bits of the square and the marks that some bits begin with, or over 57 if that takes more.
func (s *Shape) visitSize(next uint64) int {
	order := s.orders[visitCode]
	size := cells.LevelBits + numberSize(next>>cells.LevelBits, order)
	if next>>cells.LevelBits&(2<<(order&63)-1) == 1 { // the mark is in the future
		return math.MaxInt
	}
	if s.since {
		next >>= uint(size)
		size += 1 + numberSize(next>>1, s.visitPrecision)&-int(next&1)
	}
	return size
}

func (s *Shape) getTile(r *bitReader, before uint32, first bool) uint32 {
	switch {
	case r.flag():
		if at := r.number(1); at < uint64(s.tileCount) {
			return s.tile(uint(at))
		}
		r.fail()
		return 0
	case first:
		return uint32(r.get(cells.TileBits))
	}
	return before + 1 + uint32(r.number(s.orders[tileCode]))
}
