package tier

import (
	"math"
	"slices"

	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// A word's value is three lists. Each is in the page if it is short, and otherwise outside it, under a digest.
//
//	uses:    0 | its bits,  or  1 (outside) | the mark of its latest
//	visits:  0 (the word may be anywhere),  or  1 | narrow | wide
//	narrow:  0 | the bits of the visits at level 0,  or  1 (outside) | the mark of their latest
//	wide:    0 (none),  or  1 | as narrow, for the other levels
//
//	bits of uses:    see uses.go
//	bits of visits:  count | for each: 1 and a tile, or 0 for the tile before (the first has no flag) | square in its tile (6) | mark
//	                 | if the tier says since when: 0, or 1 and how many marks earlier, less 1
//	tile:            1 | its index in the shape,  or  0 | the tile (18) if it is the first, and else how many lie between it and the last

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
