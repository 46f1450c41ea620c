package geo

import (
	"errors"
	"slices"
	"unsafe"

	"tidewater/internal/base/work"
)

// Relation is how a box lies to a region.
type Relation uint8

// Crosses is also the answer in doubt, so it proves nothing.
const (
	Crosses Relation = iota
	Outside          // no point of the box is in the region
	Inside           // every point of the box is in the region
)

// Region is a shape prepared for many tests. It is immutable and safe to share.
type Region struct {
	shape  Shape
	bounds Box
	boxes  []Box
	starts []point // one vertex of each path
	isBox  bool    // the region is exactly its bounds
	tree
}

// NewRegion checks and copies s, which may come from a peer.
func NewRegion(s Shape) (*Region, error) {
	if len(s) == 0 {
		return nil, errors.New("the geometry is empty")
	}
	if err := s.validate(); err != nil {
		return nil, err
	}
	return prepare(slices.Clone(s)), nil
}

func prepare(s Shape) *Region {
	r := &Region{shape: s, bounds: Nowhere}
	edges := make([]edge, 0, len(s)/positionSize)
	for p := range s.paths() {
		if p.kind != hole {
			r.boxes = append(r.boxes, Nowhere)
		}
		part, box := len(r.boxes)-1, p.box()
		r.boxes[part], r.bounds = r.boxes[part].Union(box), r.bounds.Union(box)
		r.starts = append(r.starts, p.at(0))
		for i := range p.edges() {
			edges = append(edges, edge{p.edge(i), int32(part), p.kind != line})
		}
	}
	r.tree = newTree(edges)
	r.isBox = len(r.starts) == 1 && outlinesBox(edges)
	return r
}

// outlinesBox reports whether a path is a ring of four edges that turn from
// one axis to the other.
func outlinesBox(e []edge) bool {
	if len(e) != 4 || !e[0].ring {
		return false
	}
	a, b, c, d := e[0].a, e[1].a, e[2].a, e[3].a
	p, q := point{a.x, c.y}, point{c.x, a.y}
	return (b == p && d == q) || (b == q && d == p)
}

// Metered returns a copy of r whose tests end soon after m says stop, and from then on
// mean nothing. Covers takes time for each crossing of two edges, and there may be billions.
func (r *Region) Metered(m work.Meter) Region {
	metered := *r
	metered.meter = m
	return metered
}

// Shape returns the shape of r, which must not be changed.
func (r *Region) Shape() Shape { return r.shape }

// Bounds returns the smallest box around r.
func (r *Region) Bounds() Box { return r.bounds }

// Boxes returns the bounds of each part, which must not be changed.
func (r *Region) Boxes() []Box { return r.boxes }

// IsBox reports whether r is exactly its bounds.
func (r *Region) IsBox() bool { return r.isBox }

// Size is about the number of bytes that r keeps alive.
func (r *Region) Size() int {
	const boxSize, edgeSize = int(unsafe.Sizeof(Box{})), int(unsafe.Sizeof(edge{}))
	return 256 + len(r.shape) + len(r.edges)*(edgeSize+boxSize/(fanout-1)+bundledSize) + len(r.starts)*(boxSize+positionSize)
}

// HasPoint reports whether a position lies in r or on its boundary.
func (r *Region) HasPoint(lon, lat float64) bool { return r.has(point{lon, lat}) }

func (r *Region) has(p point) bool {
	if inBounds := r.bounds.has(p); !inBounds || r.isBox {
		return inBounds
	}
	if r.bundling.root.Load() != nil {
		return r.hasByBundles(p)
	}
	// Edges come part by part, so one parity serves each polygon in turn.
	part, odd := int32(0), false
	for run := range r.near(Box{p.x, p.y, r.bounds.East, p.y}) {
		for i := range run {
			e := &run[i]
			if e.missesLatitude(p.y) { // most do, and this saves the call
				continue
			}
			if e.part != part && odd {
				return true
			}
			on, crosses := e.castEast(p)
			if on {
				return true
			}
			part, odd = e.part, odd != (crosses && e.ring)
		}
	}
	return odd
}

func (r *Region) hasByBundles(p point) (onEdge bool) {
	around := polygons{}
	r.cast(ray{point: p}, func(odd []int32) { around.toggle(odd...) }, func(run []edge) {
		for _, e := range run {
			on, crosses := e.castEast(p)
			if onEdge = onEdge || on; crosses && e.ring {
				around.toggle(e.part)
			}
		}
	})
	return onEdge || len(around) > 0
}

// Relate says how b lies to r.
func (r *Region) Relate(b Box) Relation {
	switch {
	case !r.bounds.Intersects(b):
		return Outside
	case r.isBox && r.bounds.Contains(b):
		return Inside
	case r.isBox || b.Contains(r.bounds):
		return Crosses
	}
	for run := range r.near(b) {
		for i := range run {
			if run[i].touchesBox(b) {
				return Crosses
			}
		}
	}
	if r.has(point{b.West, b.South}) {
		return Inside
	}
	return Outside
}

// Intersects reports whether s and r share a point.
func (r *Region) Intersects(s Shape) bool {
	if lon, lat, ok := s.AsPoint(); ok {
		return r.HasPoint(lon, lat)
	}
	box := s.Bounds()
	if !r.bounds.Intersects(box) {
		return false
	}
	for p := range s.paths() {
		if r.has(p.at(0)) {
			return true
		}
	}
	return r.boundaryMeets(s, box)
}

// boundaryMeets reports whether some edge of r has a point in s, whose bounds are box.
func (r *Region) boundaryMeets(s Shape, box Box) bool {
	for p := range s.paths() {
		for i := range p.edges() {
			if r.edgeTouches(p.edge(i)) {
				return true
			}
		}
	}
	// With no edges touching, each path of r is wholly in s or wholly out.
	encloses := s.encloses
	if len(r.starts) > fewStarts && len(s) > fewStarts*positionSize {
		inner := prepare(s)
		inner.meter, encloses = r.meter, inner.has
	}
	return r.stopped(len(s)/positionSize) || slices.ContainsFunc(r.starts, func(p point) bool { return box.has(p) && (r.stopped(1) || encloses(p)) })
}

// fewStarts is how many scans of a shape cost as much as preparing it.
const fewStarts = 16

func (r *Region) edgeTouches(s segment) bool {
	for run := range r.along(s) {
		for i := range run {
			if run[i].touches(s) {
				return true
			}
		}
	}
	return false
}
