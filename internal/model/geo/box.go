// Package geo is the one geometry that pruning and matching share.
//
// It is planar and exact: edges are straight in longitude and latitude, and
// boundaries count. A shape is the union of its parts. A polygon is its rings
// plus the points that an odd number of them enclose, so winding, repeated
// vertices and rings that cross themselves need no repair.
package geo

// Version changes whenever some pair of shapes would relate differently.
const Version = 1

// Box is a closed rectangle. It never wraps around the antimeridian.
type Box struct{ West, South, East, North float64 }

// World holds every valid position.
var World = Box{-180, -90, 180, 90}

// Nowhere intersects no box, and leaves a union unchanged.
var Nowhere = Box{360, 180, -360, -180}

// Empty reports whether b holds no point.
func (b Box) Empty() bool { return b.West > b.East || b.South > b.North }

// Union returns the smallest box around both.
func (b Box) Union(o Box) Box {
	return Box{min(b.West, o.West), min(b.South, o.South), max(b.East, o.East), max(b.North, o.North)}
}

// Intersects reports whether the boxes share a point.
func (b Box) Intersects(o Box) bool {
	return b.South <= o.North && o.South <= b.North && b.West <= o.East && o.West <= b.East
}

// Contains reports whether all of o lies in b.
func (b Box) Contains(o Box) bool {
	return b.West <= o.West && o.East <= b.East && b.South <= o.South && o.North <= b.North
}

func (b Box) has(p point) bool {
	return b.West <= p.x && p.x <= b.East && b.South <= p.y && p.y <= b.North
}

func (b Box) clip(o Box) Box {
	return Box{max(b.West, o.West), max(b.South, o.South), min(b.East, o.East), min(b.North, o.North)}
}

func (b Box) corners() [4]point {
	return [4]point{{b.West, b.South}, {b.East, b.South}, {b.East, b.North}, {b.West, b.North}}
}
