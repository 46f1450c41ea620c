package cells

import (
	"math/bits"

	"tidewater/internal/geo"
	"tidewater/internal/record"
)

// maxWindows is the most parts of a region that are searched for one by one.
const maxWindows = 8

// Search asks whether a record may touch a region during a span. It is immutable.
type Search struct {
	region     *geo.Region // nil: anywhere, or nowhere at all
	windows    []window
	tiles      tiles
	spots      spots
	words      uint64 // which words of spots are not zero
	row0, row1 int    // the rows of tiles that have a bit set
	t0, t1     int32
}

// NewSearch prepares a search. A nil region sets no condition on the place.
func NewSearch(region *geo.Region, span record.Span) Search {
	everywhere := newCell(geo.World, span)
	s := Search{region: region, t0: everywhere.t0, t1: everywhere.t1}
	if region == nil {
		everywhere.y1 = nowhere
		s.windows = []window{everywhere.window()}
		return s
	}
	for _, b := range region.Boxes() {
		c := newCell(b, span)
		mark(&s.tiles, &s.spots, c)
		s.windows = append(s.windows, c.window())
	}
	if len(s.windows) > maxWindows {
		s.windows = []window{newCell(region.Bounds(), span).window()}
	}
	for i, word := range s.spots {
		if word != 0 {
			s.words |= 1 << i
		}
	}
	for s.row1 = len(s.tiles); s.row1 > 0 && s.tiles[s.row1-1] == 0; {
		s.row1--
	}
	for s.row0 < s.row1 && s.tiles[s.row0] == 0 {
		s.row0++
	}
	return s
}

// MissesArea reports whether no record under the outline touches the region.
func (s *Search) MissesArea(o *Outline) bool {
	for y := s.row0; y < s.row1; y++ {
		if s.tiles[y]&o.tiles[y] != 0 {
			return false
		}
	}
	return s.region != nil
}

// MissesTime reports whether no record under the outline overlaps the span.
func (s *Search) MissesTime(o *Outline) bool { return o.t1 < s.t0 || s.t1 < o.t0 }

// Finds reports whether a record under the table may touch the region at some
// time, and whether one may do so during the span.
func (s *Search) Finds(t *Table) (there, then bool) {
	if s.region == nil && t.filled && (s.t0 <= t.t0 && t.t0 <= s.t1 || s.t0 <= t.t1 && t.t1 <= s.t1) {
		return true, true // the span takes in the table's first or last moment
	}
	if s.region != nil && s.missesSpots(t) {
		return false, false
	}
	for _, w := range s.windows {
		then = t.find(w, func(c cell) bool {
			during := c.t0 <= s.t1 && s.t0 <= c.t1
			if there && !during || s.region != nil && s.region.Relate(c.box()) == geo.Outside {
				return false
			}
			there = true
			return during
		})
		if then {
			break
		}
	}
	return there, then
}

func (s *Search) missesSpots(t *Table) bool {
	for words := s.words; words != 0; words &= words - 1 {
		if i := bits.TrailingZeros64(words); s.spots[i]&t.spots[i] != 0 {
			return false
		}
	}
	return true
}
