package geo

import (
	"cmp"
	"slices"
)

// Covers reports whether s is not empty and every point of it lies in r.
func (r *Region) Covers(s Shape) bool {
	box := s.Bounds()
	if inBounds := len(s) > 0 && r.bounds.Contains(box); !inBounds || r.isBox {
		return inBounds
	}
	if lon, lat, ok := s.AsPoint(); ok {
		return r.HasPoint(lon, lat)
	}
	for p := range s.paths() {
		for i := range p.len() {
			if !r.has(p.at(i)) {
				return false
			}
		}
	}
	if !r.boundaryMeets(s, box) {
		return true
	}
	// Whatever sticks out is a stretch of an edge of inner, or an area that
	// lies beside an edge of one of the two.
	inner := prepare(s)
	inner.meter = r.meter
	for _, e := range inner.edges {
		if !r.coversAlong(inner, e.segment) {
			return false
		}
	}
	for run := range r.near(box) {
		for _, e := range run {
			if e.ring && e.touchesBox(box) && !r.fewPartsCoverAlong(inner, e) && !r.coversAlong(inner, e.segment) {
				return false
			}
		}
	}
	return true
}

// presence is what a region holds along a stretch of a segment. The sides are
// points closer to the segment than anything that does not lie on it.
type presence struct {
	sides [2]polygons // those just left and just right
	on    int         // edges that run along the stretch
}

var sideSigns = [2]int{1, -1}

func (p *presence) area(side int) bool { return len(p.sides[side]) > 0 }

func (p *presence) any() bool { return p.on > 0 || p.area(0) || p.area(1) }

func (p *presence) covers(o *presence) bool {
	return (p.any() || !o.any()) && (p.area(0) || !o.area(0)) && (p.area(1) || !o.area(1))
}

// change is a place strictly between the ends of a segment where a presence changes.
type change struct {
	at    *fraction
	apply func()
}

// coversAlong reports whether r holds all that inner holds on and beside s.
func (r *Region) coversAlong(inner *Region, s segment) bool {
	if s.a == s.b {
		return true
	}
	need, changes := inner.trace(s, nil)
	if !need.any() && len(changes) == 0 {
		return true
	}
	have, changes := r.trace(s, changes)
	slices.SortFunc(changes, func(a, b change) int {
		if r.stopped(1) {
			return 0
		}
		return a.at.compare(b.at)
	})
	for i, c := range changes {
		if r.stopped(1) || (i == 0 || c.at.compare(changes[i-1].at) != 0) && !have.covers(need) {
			return false
		}
		c.apply()
	}
	return have.covers(need)
}

// trace returns the presence of r just after the start of s, and appends its changes.
func (r *Region) trace(s segment, changes []change) (*presence, []change) {
	p := &presence{sides: [2]polygons{{}, {}}}
	cast := func(sides ...int) {
		r.cast(s.rayBeside(sideSigns[sides[0]]), func(odd []int32) {
			for _, side := range sides {
				p.sides[side].toggle(odd...)
			}
		}, func(run []edge) {
			for _, e := range run {
				for _, side := range sides {
					if e.ring && e.crossesRayBeside(s, sideSigns[side]) {
						p.sides[side].toggle(e.part)
					}
				}
			}
		})
	}
	if s.a.y == s.b.y { // one side's ray is above s, and the other's below
		cast(0)
		cast(1)
	} else {
		cast(0, 1)
	}
	for run := range r.along(s) {
		for _, e := range run {
			if e.a != e.b && e.touches(s) {
				changes = p.meet(s, e, changes)
			}
		}
	}
	return p, changes
}

// meet accounts for an edge that touches s.
func (p *presence) meet(s segment, e edge, changes []change) []change {
	from, to := s.side(e.a), s.side(e.b)
	if from == 0 && to == 0 {
		return p.runAlong(s, e.segment, changes)
	}
	if !e.ring || e.side(s.a) == 0 || e.side(s.b) == 0 {
		return changes
	}
	return append(changes, change{crossingOf(s, e.segment), func() {
		for side, sign := range sideSigns {
			if (from == sign) != (to == sign) {
				p.sides[side].toggle(e.part)
			}
		}
	}})
}

// runAlong accounts for an edge on the same line as s.
func (p *presence) runAlong(s, e segment, changes []change) []change {
	start, end, from, to := s.along(s.a), s.along(s.b), s.along(e.a), s.along(e.b)
	from, to = min(from, to), max(from, to)
	if to <= start || from >= end {
		return changes
	}
	if from <= start {
		p.on++
	} else {
		changes = append(changes, change{fractionOf(from, start, end), func() { p.on++ }})
	}
	if to < end {
		changes = append(changes, change{fractionOf(to, start, end), func() { p.on-- }})
	}
	return changes
}

// along is an exact measure that grows from a to b, for points on the line of s.
func (s segment) along(p point) float64 {
	if s.a.x != s.b.x {
		return p.x * float64(sign(s.b.x-s.a.x))
	}
	return p.y * float64(sign(s.b.y-s.a.y))
}

// crossesRayBeside reports whether s crosses a ray that runs east from a point
// just after the start of o, and far closer still to its left (1) or right (-1).
// That point is on no edge and level with no vertex, so there are no ties.
func (s segment) crossesRayBeside(o segment, side int) bool {
	r := o.rayBeside(side)
	if r.passesUnder(s.a.y) == r.passesUnder(s.b.y) {
		return false
	}
	lies := s.side(o.a)
	if lies == 0 {
		lies = cmp.Or(s.side(o.b), side*sign(o.along(s.b)-o.along(s.a)))
	}
	return (lies > 0) == r.passesUnder(s.b.y)
}

func (s segment) rayBeside(side int) ray {
	return ray{s.a, cmp.Or(sign(s.b.y-s.a.y), side*sign(s.b.x-s.a.x)) < 0}
}
