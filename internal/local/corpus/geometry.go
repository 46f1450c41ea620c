package corpus

import "math"

// Degree is one degree in the unit of a Point.
const Degree = 1_000_000

// Point is a longitude and a latitude in millionths of a degree, which JSON carries exactly.
type Point struct{ X, Y int32 }

// At returns the point at a position in degrees.
func At(lon, lat float64) Point {
	return Point{int32(math.Round(lon * Degree)), int32(math.Round(lat * Degree))}
}

// Moved returns p moved by some degrees, stopping short of the map's edges.
func (p Point) Moved(east, north float64) Point {
	return Point{
		max(-179*Degree, min(179*Degree, p.X+int32(east*Degree))),
		max(-89*Degree, min(89*Degree, p.Y+int32(north*Degree))),
	}
}

// Degrees returns the straight distance to q.
func (p Point) Degrees(q Point) float64 {
	return math.Hypot(float64(p.X-q.X), float64(p.Y-q.Y)) / Degree
}

// Box is a rectangle that includes its edges.
type Box struct{ Min, Max Point }

// Bounds returns the least box around the points, of which there must be one.
func Bounds(points []Point) Box {
	b := Box{points[0], points[0]}
	for _, p := range points[1:] {
		b = Box{Point{min(b.Min.X, p.X), min(b.Min.Y, p.Y)}, Point{max(b.Max.X, p.X), max(b.Max.Y, p.Y)}}
	}
	return b
}

// Meets reports whether the boxes share a point.
func (b Box) Meets(o Box) bool {
	return b.Min.X <= o.Max.X && o.Min.X <= b.Max.X && b.Min.Y <= o.Max.Y && o.Min.Y <= b.Max.Y
}

// Ring returns the box's outline.
func (b Box) Ring() Ring { return Ring{b.Min, {b.Max.X, b.Min.Y}, b.Max, {b.Min.X, b.Max.Y}, b.Min} }

// Ring is a closed outline: its last point repeats the first.
type Ring []Point

// Holds reports whether p is inside by the even-odd rule. A point on the outline may go either way.
func (r Ring) Holds(p Point) bool {
	inside := false
	for i, b := range r[1:] {
		if a := r[i]; (a.Y > p.Y) != (b.Y > p.Y) && (Turn(a, b, p) > 0) == (b.Y > a.Y) {
			inside = !inside
		}
	}
	return inside
}

// Turn is exactly twice the area of the triangle, positive when p lies left of the line from a to b.
func Turn(a, b, p Point) int64 { return int64(b.X-a.X)*int64(p.Y-a.Y) - int64(b.Y-a.Y)*int64(p.X-a.X) }

// PartKind says what the points of a Part draw.
type PartKind uint8

// The kinds of part.
const (
	Dot PartKind = iota
	Line
	Patch
)

// Part is one point, line or polygon of a footprint.
type Part struct {
	Kind   PartKind
	Points []Point // a Ring for a Patch
	Hole   Ring    // of a Patch, or nil
}

// Footprint is a record's geometry: null with no parts, and a collection when its parts differ in kind.
type Footprint struct {
	Parts  []Part
	Points []Point // of all parts, which are slices of it
}

func (f *Footprint) addDot(p Point) {
	f.Points = append(f.Points, p)
	f.Parts = append(f.Parts, Part{Kind: Dot, Points: f.Points[len(f.Points)-1:]})
}

// addTrack adds a line that wanders about this many degrees from p.
func (f *Footprint) addTrack(d *Dice, p Point, length float64) {
	first, legs := len(f.Points), 1+d.Below(11)
	leg := length / float64(legs)
	east, north := d.bell()*leg, d.bell()*leg
	for range legs + 1 {
		f.Points = append(f.Points, p)
		p = p.Moved(east+d.bell()*leg, north+d.bell()*leg)
	}
	f.Parts = append(f.Parts, Part{Kind: Line, Points: f.Points[first:]})
}

// addPatch adds a tilted square whose corners are about this many degrees from p.
func (f *Footprint) addPatch(d *Dice, p Point, radius float64, hole bool) {
	east, north := radius*(0.3+0.7*d.Float()), radius*(0.3+0.7*d.Float())
	square := func(e, n float64) Ring {
		f.Points = append(f.Points, p.Moved(e, n), p.Moved(-n, e), p.Moved(-e, -n), p.Moved(n, -e), p.Moved(e, n))
		return f.Points[len(f.Points)-5:]
	}
	part := Part{Kind: Patch, Points: square(east, north)}
	if hole {
		part.Hole = square(east/3, north/3)
	}
	f.Parts = append(f.Parts, part)
}
