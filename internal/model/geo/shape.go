package geo

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
)

// MaxVertices is the most positions that one shape may have.
const MaxVertices = 100_000

// Shape is an exact footprint. An empty one is the null geometry.
//
// A lone point is one position. Anything else is a list of paths:
//
//	position: | longitude f64 | latitude f64 |       little-endian
//	path:     | kind u8 | count uvarint | position ... |
//
// A polygon is a shell followed by its holes, and every ring is closed.
// Methods trust the bytes; NewRegion is the one that checks them.
type Shape []byte

const positionSize = 16

type pathKind byte

const (
	line pathKind = iota + 1 // a line of one position is a point
	shell
	hole
)

type path struct {
	kind      pathKind
	positions []byte
}

func (p path) len() int { return len(p.positions) / positionSize }

func (p path) at(i int) point {
	b := p.positions[i*positionSize:][:positionSize]
	return point{
		math.Float64frombits(binary.LittleEndian.Uint64(b)),
		math.Float64frombits(binary.LittleEndian.Uint64(b[8:])),
	}
}

// edges is at least 1: a point counts as an edge of no length.
func (p path) edges() int { return max(1, p.len()-1) }

func (p path) edge(i int) segment { return segment{p.at(i), p.at(min(i+1, p.len()-1))} }

func (p path) box() Box {
	b := Nowhere
	for i := range p.len() {
		b = b.Union(p.at(i).box())
	}
	return b
}

func (s Shape) appendHeader(kind pathKind, count int) Shape {
	return binary.AppendUvarint(append(s, byte(kind)), uint64(count))
}

func (s Shape) appendPosition(p point) Shape {
	s = binary.LittleEndian.AppendUint64(s, math.Float64bits(p.x))
	return binary.LittleEndian.AppendUint64(s, math.Float64bits(p.y))
}

// cut splits off the first path of a list. ok is false if there is none.
func (s Shape) cut() (first path, rest Shape, ok bool) {
	if len(s) == 0 {
		return path{}, s, false
	}
	count, n := binary.Uvarint(s[1:])
	if n <= 0 || count == 0 || count > uint64(len(s)-1-n)/positionSize {
		return path{}, s, false
	}
	end := 1 + n + int(count)*positionSize
	return path{pathKind(s[0]), s[1+n : end]}, s[end:], true
}

func (s Shape) paths() iter.Seq[path] {
	return func(yield func(path) bool) {
		if len(s) == positionSize {
			yield(path{line, s})
			return
		}
		for p, rest, ok := s.cut(); ok && yield(p); {
			p, rest, ok = rest.cut()
		}
	}
}

var errMalformed = errors.New("malformed shape")

func (s Shape) validate() error {
	if len(s) != positionSize {
		for rest := s; len(rest) > 0; {
			var ok bool
			if _, rest, ok = rest.cut(); !ok {
				return errMalformed
			}
		}
	}
	vertices, previous := 0, line
	for p := range s.paths() {
		switch {
		case p.kind < line || p.kind > hole,
			p.kind == hole && previous == line,
			p.kind != line && p.at(0) != p.at(p.len()-1):
			return errMalformed
		}
		if vertices += p.len(); vertices > MaxVertices {
			return errTooManyVertices
		}
		for i := range p.len() {
			if err := p.at(i).validate(); err != nil {
				return err
			}
		}
		previous = p.kind
	}
	return nil
}

func (p point) validate() error {
	if !World.has(p) {
		return fmt.Errorf("position [%v, %v] is out of range: longitude comes first, from -180 to 180, then latitude, from -90 to 90", p.x, p.y)
	}
	return nil
}

// Point returns the shape of one position, which must be in range.
func Point(lon, lat float64) Shape { return AppendPoint(make(Shape, 0, positionSize), lon, lat) }

// AppendPoint is Point, into a buffer.
func AppendPoint(dst Shape, lon, lat float64) Shape { return dst.appendPosition(point{lon, lat}) }

// BoxShape returns the shape of a box. If west > east, the box crosses the
// antimeridian and has two parts.
func BoxShape(west, south, east, north float64) (Shape, error) {
	if south > north {
		return nil, fmt.Errorf("south %v is above north %v", south, north)
	}
	boxes := []Box{{west, south, east, north}}
	if west > east {
		boxes = []Box{{west, south, 180, north}, {-180, south, east, north}}
	}
	var s Shape
	for _, b := range boxes {
		s = s.appendHeader(shell, 5)
		corners := b.corners()
		for i := range 5 {
			s = s.appendPosition(corners[i%4])
		}
	}
	return s, s.validate()
}

// AsPoint returns the position of a shape that is a lone point.
func (s Shape) AsPoint() (lon, lat float64, ok bool) {
	if len(s) != positionSize {
		return 0, 0, false
	}
	p := path{line, s}.at(0)
	return p.x, p.y, true
}

// Bounds returns the smallest box around s, or Nowhere if s is empty.
func (s Shape) Bounds() Box {
	if lon, lat, ok := s.AsPoint(); ok {
		return Box{lon, lat, lon, lat}
	}
	b := Nowhere
	for p := range s.paths() {
		b = b.Union(p.box())
	}
	return b
}

// encloses reports whether q lies in one of the polygons of s.
func (s Shape) encloses(q point) bool {
	odd := false
	for p := range s.paths() {
		if p.kind != hole && odd {
			return true
		}
		if p.kind == line {
			continue
		}
		for i := range p.edges() {
			on, crosses := p.edge(i).castEast(q)
			if on {
				return true
			}
			odd = odd != crosses
		}
	}
	return odd
}
