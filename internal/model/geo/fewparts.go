package geo

import (
	"cmp"
	"slices"
)

// Following an edge takes time for each edge that crosses it, and overlapping parts can make millions of crossings.
// Most of those decide nothing, since the edge lies in a part or two beside it. What some parts cover, the whole region does.

// From manyParts on it pays to try a few first, which have at most fewEdges together.
const manyParts, fewEdges = 64, 256

// fewPartsCoverAlong is coversAlong for the parts that lie at the middle of an edge. If it is false, it proves nothing.
func (r *Region) fewPartsCoverAlong(inner *Region, e edge) bool {
	if len(r.boxes) < manyParts {
		return false
	}
	var edges []edge
	for _, part := range r.partsAt(e.middleIn(inner.bounds), e.part) {
		if own := r.edgesOf(part); len(edges)+len(own) <= fewEdges {
			edges = append(edges, own...)
		}
	}
	if len(edges) == 0 {
		return false
	}
	few := &Region{tree: newTree(edges)}
	few.meter = r.meter
	return few.coversAlong(inner, e.segment)
}

// partsAt returns, in order, the parts that have a point, and one more.
func (r *Region) partsAt(p point, also int32) []int32 {
	around, parts := polygons{}, []int32{also}
	r.cast(ray{point: p}, func(odd []int32) { around.toggle(odd...) }, func(run []edge) {
		for _, e := range run {
			if on, crosses := e.castEast(p); on {
				parts = append(parts, e.part)
			} else if crosses && e.ring {
				around.toggle(e.part)
			}
		}
	})
	for part := range around {
		parts = append(parts, part)
	}
	slices.Sort(parts)
	return slices.Compact(parts)
}

func (r *Region) edgesOf(part int32) []edge {
	first := func(part int32) int {
		at, _ := slices.BinarySearchFunc(r.edges, part, func(e edge, part int32) int { return cmp.Compare(e.part, part) })
		return at
	}
	return r.edges[first(part):first(part+1)]
}

// middleIn returns about the middle of the stretch of s that lies in a box.
func (s segment) middleIn(b Box) point {
	from, to := 0.0, 1.0
	for _, axis := range [...]struct{ a, b, low, high float64 }{{s.a.x, s.b.x, b.West, b.East}, {s.a.y, s.b.y, b.South, b.North}} {
		if length := axis.b - axis.a; length != 0 {
			low, high := (axis.low-axis.a)/length, (axis.high-axis.a)/length
			from, to = max(from, min(low, high, 1)), min(to, max(low, high, 0))
		}
	}
	share := (from + to) / 2
	return point{s.a.x + share*(s.b.x-s.a.x), s.a.y + share*(s.b.y-s.a.y)}
}
