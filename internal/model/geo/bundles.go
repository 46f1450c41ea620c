package geo

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"tidewater/internal/base/work"
)

const (
	// A walk of the tree that yields over longWalk runs shows that its boxes overlap, as those of long edges do.
	// Once such walks have looked at every edge bundleAfter times, they have cost as much as bundling does.
	longWalk, bundleAfter = 32, 32
	// bundledSize is about the most that bundling adds for each edge.
	bundledSize = int(unsafe.Sizeof(edge{})+unsafe.Sizeof(bundle{})/2) + 4*16
)

// bundle is some edges whose lower ends lie in one box, and whose upper ends in another. However long they are, they
// then lie in a narrow beam. Bundles form a k-d tree over the four coordinates.
type bundle struct {
	lower, upper Box
	edges        []edge // each with its lower end first
	// odd lists, in order, the polygons that have an odd number of their edges here.
	odd    []int32
	halves *[2]bundle // nil in a leaf
}

// bundling makes the bundles of a tree when they are first worth it. It is safe for concurrent use.
type bundling struct {
	walked  atomic.Int64 // edges, in long walks
	claimed atomic.Bool
	root    atomic.Pointer[bundle]
}

// noteWalk takes how many runs a walk of the tree yielded.
func (t *tree) noteWalk(runs int) {
	if b := t.bundling; runs > longWalk && b.walked.Add(int64(runs*fanout)) > int64(bundleAfter*len(t.edges)) && !b.claimed.Swap(true) {
		if root := bundleAll(t.edges, t.meter); t.stopped(0) {
			b.claimed.Store(false)
		} else {
			b.root.Store(root)
		}
	}
}

func bundleAll(edges []edge, m work.Meter) *bundle {
	root := &bundle{edges: slices.Clone(edges)}
	for i := range root.edges {
		if e := &root.edges[i]; e.a.y > e.b.y || e.a.y == e.b.y && e.a.x > e.b.x {
			e.a, e.b = e.b, e.a
		}
	}
	root.build(m)
	return root
}

// build fills in a bundle that has its edges.
func (b *bundle) build(m work.Meter) {
	if m.Stops(len(b.edges)) {
		return
	}
	b.lower, b.upper = Nowhere, Nowhere
	for i := range b.edges {
		b.lower, b.upper = b.lower.Union(b.edges[i].a.box()), b.upper.Union(b.edges[i].b.box())
	}
	if len(b.edges) <= fanout {
		for _, e := range b.edges {
			if e.ring {
				b.odd = eitherAlone(b.odd, []int32{e.part})
			}
		}
		return
	}
	cut := b.divide()
	b.halves = &[2]bundle{{edges: b.edges[:cut]}, {edges: b.edges[cut:]}}
	b.halves[0].build(m)
	b.halves[1].build(m)
	b.odd = eitherAlone(b.halves[0].odd, b.halves[1].odd)
}

// divide puts first the edges that lie in the lower half of the coordinate that varies most, and returns how many.
func (b *bundle) divide() (cut int) {
	least := [...]float64{b.lower.West, b.lower.South, b.upper.West, b.upper.South}
	most := [...]float64{b.lower.East, b.lower.North, b.upper.East, b.upper.North}
	axis := 0
	for i := range least {
		if most[i]-least[i] > most[axis]-least[axis] {
			axis = i
		}
	}
	middle := (least[axis] + most[axis]) / 2
	for i, e := range b.edges {
		if [...]float64{e.a.x, e.a.y, e.b.x, e.b.y}[axis] < middle {
			b.edges[cut], b.edges[i], cut = e, b.edges[cut], cut+1
		}
	}
	if cut == 0 { // they are all but equal
		return len(b.edges) / 2
	}
	return cut
}

// eitherAlone returns the numbers that are in just one of two ordered lists.
func eitherAlone(a, b []int32) (alone []int32) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			alone, a = append(alone, a[0]), a[1:]
		case b[0] < a[0]:
			alone, b = append(alone, b[0]), b[1:]
		default:
			a, b = a[1:], b[1:]
		}
	}
	return append(append(alone, a...), b...)
}

// sideOf is 1 if p lies left of the line of every edge from a point in one box to a point in another, -1 if right of
// every one, and 0 in doubt. Each coordinate comes once in the determinant, so its range follows from theirs.
func sideOf(from, to Box, p point) int {
	leastLeft, mostLeft := products(from.West-p.x, from.East-p.x, to.South-p.y, to.North-p.y)
	leastRight, mostRight := products(from.South-p.y, from.North-p.y, to.West-p.x, to.East-p.x)
	switch doubt := 1e-15*(max(-leastLeft, mostLeft)+max(-leastRight, mostRight)) + 1e-300; { // wider than in segment.side
	case leastLeft-mostRight > doubt:
		return 1
	case mostLeft-leastRight < -doubt:
		return -1
	}
	return 0
}

// products returns the range of the product of a number from a to b and one from c to d.
func products(a, b, c, d float64) (least, most float64) {
	least, most = a*c, a*c
	for _, p := range [...]float64{a * d, b * c, b * d} { // min and max take twice as long, for the sake of NaN
		if p < least {
			least = p
		} else if p > most {
			most = p
		}
	}
	return least, most
}

// misses reports whether it is certain that no edge touches s.
func (b *bundle) misses(s segment) bool {
	if !b.lower.Union(b.upper).Intersects(s.box()) {
		return true
	}
	if side := sideOf(b.lower, b.upper, s.a); side != 0 && side == sideOf(b.lower, b.upper, s.b) {
		return true
	}
	side := sideOf(s.b.box(), b.lower, s.a) // which is the side of s on which the box lies
	return side != 0 && side == sideOf(s.b.box(), b.upper, s.a)
}

// along yields runs of edges that include all that touch s. It reports false once yield has.
func (b *bundle) along(s segment, m work.Meter, yield func([]edge) bool) bool {
	switch {
	case m.Stops(fanout):
		return false
	case b.misses(s):
		return true
	case b.halves == nil:
		return yield(b.edges)
	}
	return b.halves[0].along(s, m, yield) && b.halves[1].along(s, m, yield)
}

// ray runs east from just above a point, or from just below it, and so is level with no vertex.
type ray struct {
	point
	below bool
}

func (r ray) passesUnder(y float64) bool { return y > r.y || r.below && y == r.y }

// cast calls crossed with the odd polygons of bundles whose edges the ray all crosses, and none of which has its point.
// It calls doubtful with runs that include all other edges which it crosses, or which have its point.
func (b *bundle) cast(r ray, m work.Meter, crossed func([]int32), doubtful func([]edge)) {
	box := b.lower.Union(b.upper)
	if m.Stops(fanout) || r.y < box.South || r.y > box.North || r.x > box.East {
		return
	}
	side := 1
	if r.x >= box.West {
		side = sideOf(b.lower, b.upper, r.point)
	}
	switch {
	case side < 0, side > 0 && r.passesUnder(box.South) == r.passesUnder(box.North):
	case side > 0 && !r.passesUnder(b.lower.North) && r.passesUnder(b.upper.South):
		if !m.Stops(len(b.odd)) {
			crossed(b.odd)
		}
	case b.halves == nil:
		doubtful(b.edges)
	default:
		b.halves[0].cast(r, m, crossed, doubtful)
		b.halves[1].cast(r, m, crossed, doubtful)
	}
}
