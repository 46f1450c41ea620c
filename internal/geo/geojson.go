package geo

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidwall/gjson"
)

// maxNesting limits GeometryCollections within one another.
const maxNesting = 16

var errTooManyVertices = fmt.Errorf("more than %d vertices", MaxVertices)

// ParseGeoJSON reads a GeoJSON geometry. Null, and a geometry with no
// positions, give the empty shape. Heights are ignored.
func ParseGeoJSON(data []byte) (Shape, error) {
	if !json.Valid(data) {
		return nil, errors.New("not valid JSON")
	}
	return FromJSON(gjson.ParseBytes(data))
}

// FromJSON is ParseGeoJSON for a value from JSON that is known to be valid.
func FromJSON(geometry gjson.Result) (Shape, error) {
	if geometry.Type == gjson.Null {
		return nil, nil
	}
	b := builder{shape: make(Shape, 0, 2+positionSize)}
	if err := b.geometry(geometry, 0); err != nil {
		return nil, err
	}
	switch b.vertices {
	case 0:
		return nil, nil
	case 1:
		return b.shape[len(b.shape)-positionSize:], nil
	}
	return b.shape, nil
}

type builder struct {
	shape    Shape
	vertices int
}

func (b *builder) geometry(g gjson.Result, depth int) error {
	if !g.IsObject() {
		return errors.New("a geometry must be a JSON object")
	}
	var kind, coordinates, geometries, bbox gjson.Result
	for key, value := range g.ForEach {
		var member *gjson.Result
		switch key.Str {
		case "type":
			member = &kind
		case "coordinates":
			member = &coordinates
		case "geometries":
			member = &geometries
		case "bbox":
			member = &bbox
		default:
			continue
		}
		if member.Exists() {
			return fmt.Errorf("member %q appears twice", key.Str)
		}
		*member = value
	}
	start := len(b.shape)
	var err error
	if kind.Str == "GeometryCollection" {
		err = b.collection(geometries, depth)
	} else {
		err = b.coordinates(kind.Str, coordinates)
	}
	if err != nil || bbox.Type == gjson.Null {
		return err
	}
	return b.shape[start:].CheckBBox(bbox)
}

func (b *builder) collection(geometries gjson.Result, depth int) error {
	if depth == maxNesting {
		return fmt.Errorf("geometry collections nest more than %d deep", maxNesting)
	}
	if !geometries.IsArray() {
		return errors.New(`a GeometryCollection needs a "geometries" array`)
	}
	for _, g := range geometries.ForEach {
		if err := b.geometry(g, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (b *builder) coordinates(kind string, list gjson.Result) error {
	multi := false
	switch kind {
	case "Point", "LineString", "Polygon":
	case "MultiPoint", "MultiLineString", "MultiPolygon":
		kind, multi = kind[len("Multi"):], true
	default:
		return fmt.Errorf("type %.40q is not a GeoJSON geometry type", kind)
	}
	if !list.IsArray() {
		return fmt.Errorf(`a %s needs an array of coordinates`, kind)
	}
	if length(list) == 0 {
		return nil
	}
	switch {
	case multi:
		for _, part := range list.ForEach {
			if err := b.coordinates(kind, part); err != nil {
				return err
			}
		}
	case kind == "Point":
		b.shape = b.shape.appendHeader(line, 1)
		_, err := b.position(list)
		return err
	case kind == "LineString":
		return b.path(line, list)
	default:
		ring := shell
		for _, positions := range list.ForEach {
			if err := b.path(ring, positions); err != nil {
				return err
			}
			ring = hole
		}
	}
	return nil
}

func length(list gjson.Result) (n int) {
	for range list.ForEach {
		n++
	}
	return n
}

func (b *builder) path(kind pathKind, list gjson.Result) error {
	count := length(list)
	if !list.IsArray() || count < 2 || (kind != line && count < 4) {
		return errors.New("a line needs an array of at least 2 positions, and a ring of at least 4")
	}
	b.shape = b.shape.appendHeader(kind, count)
	var first, last point
	var err error
	for i, position := range list.ForEach {
		if last, err = b.position(position); err != nil {
			return err
		}
		if i.Num == 0 {
			first = last
		}
	}
	if kind != line && first != last {
		return fmt.Errorf("a ring is not closed: it must end where it starts, at [%v, %v]", first.x, first.y)
	}
	return nil
}

func (b *builder) position(list gjson.Result) (point, error) {
	var xy [2]float64
	if n, ok := numbers(list, xy[:]); !ok || n < 2 {
		return point{}, fmt.Errorf("%.40s is not a position: it must be [longitude, latitude]", list.Raw)
	}
	if b.vertices++; b.vertices > MaxVertices {
		return point{}, errTooManyVertices
	}
	p := point{xy[0], xy[1]}
	b.shape = b.shape.appendPosition(p)
	return p, p.validate()
}

// numbers counts an array of numbers, and copies as many as fit into dst.
func numbers(list gjson.Result, dst []float64) (n int, ok bool) {
	for _, v := range list.ForEach {
		if v.Type != gjson.Number {
			return 0, false
		}
		if n < len(dst) {
			dst[n] = v.Num
		}
		n++
	}
	return n, list.IsArray()
}

// ParseBBox reads a GeoJSON bbox of four numbers, or of six with heights.
func ParseBBox(bbox gjson.Result) (west, south, east, north float64, err error) {
	var v [6]float64
	n, ok := numbers(bbox, v[:])
	if !ok || (n != 4 && n != 6) {
		return 0, 0, 0, 0, errors.New("bbox must be 4 or 6 numbers: west, south, east, north")
	}
	return v[0], v[1], v[n/2], v[n/2+1], nil
}

// CheckBBox refuses a bbox that says s crosses the antimeridian while its edges
// run the long way round. Such a shape would never be found where it was meant.
func (s Shape) CheckBBox(bbox gjson.Result) error {
	west, _, east, _, err := ParseBBox(bbox)
	if err != nil || west <= east {
		return err
	}
	farSide := (west + east) / 2
	for p := range s.paths() {
		if b := p.box(); b.West < farSide && farSide < b.East {
			return errors.New("bbox crosses the antimeridian but the edges run the long way round: split the geometry at longitude 180")
		}
	}
	return nil
}
