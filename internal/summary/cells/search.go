package cells

import (
	"math"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// maxBoxes is the most parts of a region that are searched for one by one.
const maxBoxes = 8

// Search asks whether a record may touch a region during a span. It is immutable.
type Search struct {
	region *geo.Region // nil: anywhere, or nowhere at all
	boxes  []cell
	places sketch
	t0, t1 int32
}

// NewSearch prepares a search. A nil region sets no condition on the place.
func NewSearch(region *geo.Region, span record.Span) Search {
	everywhere := newCell(geo.World, span)
	s := Search{region: region, t0: everywhere.t0, t1: everywhere.t1}
	switch {
	case region == nil:
		everywhere.y1 = nowhere
		s.boxes = []cell{everywhere}
	case len(region.Boxes()) > maxBoxes:
		s.boxes = []cell{newCell(region.Bounds(), span)}
	default:
		for _, b := range region.Boxes() {
			s.boxes = append(s.boxes, newCell(b, span))
		}
	}
	for _, c := range s.boxes {
		s.places.add(c)
	}
	return s
}

// Goal says what a caller wants to know, beyond whether there is a cell.
type Goal uint8

// The goals, which may be combined.
const (
	Latest   Goal = 1 << iota // Finding.Times.End
	Earliest                  // Finding.Times.Start
)

// Finding is what a table's cells say of a search.
type Finding struct {
	// There says that a record may touch the region at some time, and Then that one may during the span.
	There, Then bool
	// Times is around the times of such records, but only at the ends that were a goal.
	Times record.Span
}

// Find searches a table.
func (s *Search) Find(t *Table, goal Goal) (f Finding) {
	f.Times = t.Span()
	if s.region == nil {
		goal = 0 // nothing improves much on the table's own span
		if t.filled && (s.t0 <= t.t0 && t.t0 <= s.t1 || s.t0 <= t.t1 && t.t1 <= s.t1) {
			f.There, f.Then = true, true // the span takes in the table's first or last moment
			return f
		}
	}
	times := cell{t0: math.MaxInt32, t1: math.MinInt32}
	for _, box := range s.boxes {
		t.find(box.window(), t.logNear(&s.places), func(c cell) bool {
			during := s.during(c)
			news := !f.Then || goal&Latest != 0 && c.t1 > times.t1 || goal&Earliest != 0 && c.t0 < times.t0
			if !news || f.There && !during || !s.touches(c) {
				return false
			}
			if f.There = true; during {
				f.Then, times = true, times.union(c)
			}
			return during && goal == 0
		})
	}
	if goal&Latest != 0 {
		f.Times.End = times.span().End
	}
	if goal&Earliest != 0 {
		f.Times.Start = times.span().Start
	}
	return f
}

// LatestIn returns the last time of any cell of l that the search finds, if there is one.
func (s *Search) LatestIn(l List) (last record.Time, ok bool) {
	latest := cell{t1: math.MinInt32}
	for _, box := range s.boxes {
		for w, at := box.window(), 0; at+Size <= len(l); at += Size {
			if !w.touches(l[at:]) {
				continue
			}
			if c := readCell(l[at:]); (!ok || c.t1 > latest.t1) && s.during(c) && s.touches(c) {
				latest, ok = c, true
			}
		}
	}
	return latest.span().End, ok
}

func (s *Search) during(c cell) bool { return c.t0 <= s.t1 && s.t0 <= c.t1 }

func (s *Search) touches(c cell) bool {
	return s.region == nil || s.region.Relate(c.box()) != geo.Outside
}

// HasUnplaced reports whether the table may cover a record that has no footprint, during a span.
func (t *Table) HasUnplaced(span record.Span) bool {
	wanted := newCell(geo.World, span)
	wanted.y0, wanted.y1 = nowhere, nowhere
	return t.find(wanted.window(), t.log, func(c cell) bool { return c.t0 <= wanted.t1 && wanted.t0 <= c.t1 })
}
