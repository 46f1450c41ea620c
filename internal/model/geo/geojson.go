package geo

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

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
	shape, _, err := Read(nil, geometry, false)
	return shape, err
}

// Heights is the range of a geometry's third coordinates. Nothing is matched by it.
type Heights struct {
	Low, High float64
	Known     bool // every position has one
}

// Read is FromJSON that also gives the range of heights, and builds the shape in the memory of a buffer if that has room.
// The geometry of a stored record must be accepted if any release has stored it. So its bbox, on which the shape does not
// depend, is not looked at.
func Read(buffer []byte, geometry gjson.Result, stored bool) (Shape, Heights, error) {
	if geometry.Type == gjson.Null {
		return nil, Heights{}, nil
	}
	b := builder{shape: slices.Grow(buffer[:0], 2+positionSize), heights: Heights{math.Inf(1), math.Inf(-1), true}, stored: stored}
	if err := b.geometry(geometry, 0); err != nil || b.vertices == 0 {
		return nil, Heights{}, err
	}
	if b.vertices == 1 {
		b.shape = b.shape[len(b.shape)-positionSize:]
	}
	return b.shape, b.heights, nil
}

type builder struct {
	shape    Shape
	heights  Heights
	vertices int
	stored   bool // a rule that any release lacked must not apply
}

func (b *builder) geometry(g gjson.Result, depth int) error {
	if !g.IsObject() {
		return errors.New("a geometry must be a JSON object")
	}
	if kind, list, ok := plainGeometry(g.Raw); ok {
		return b.coordinates(kind, gjson.Result{Type: gjson.JSON, Raw: list})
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
	if err != nil || b.stored || bbox.Type == gjson.Null {
		return err
	}
	return b.shape[start:].CheckBBox(bbox)
}

// plainGeometry takes apart a valid object that is exactly {"type":"KIND","coordinates":[LIST]}, as nearly all are.
func plainGeometry(object string) (kind, list string, ok bool) {
	rest, typed := strings.CutPrefix(object, `{"type":"`)
	kind, rest, _ = strings.Cut(rest, `"`)
	list, listed := strings.CutPrefix(rest, `,"coordinates":`)
	// Any further member would have a quote.
	if !typed || !listed || !strings.HasSuffix(list, "]}") || list[0] != '[' || strings.Contains(list, `"`) ||
		strings.Contains(kind, `\`) || kind == "GeometryCollection" {
		return "", "", false
	}
	return kind, list[:len(list)-1], true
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
	if strings.TrimSpace(inside(list)) == "" {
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
		return b.position(list.Raw)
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

func inside(array gjson.Result) string { return array.Raw[1 : len(array.Raw)-1] }

var errShortPath = errors.New("a line needs an array of at least 2 positions, and a ring of at least 4")

// path cuts the text at each "]", which is much quicker than walking it as JSON.
// If the array holds anything but positions, some piece fails to be one.
func (b *builder) path(kind pathKind, list gjson.Result) error {
	if !list.IsArray() {
		return errShortPath
	}
	text := strings.TrimSpace(inside(list))
	count := strings.Count(text, "]")
	if count < 2 || (kind != line && count < 4) {
		return errShortPath
	}
	b.shape = slices.Grow(b.shape.appendHeader(kind, count), min(count, MaxVertices)*positionSize)
	start := len(b.shape)
	for piece := range strings.SplitAfterSeq(text, "]") {
		if piece == "" {
			break
		}
		if err := b.position(strings.TrimLeft(piece, ", \t\r\n")); err != nil {
			return err
		}
	}
	if p := (path{kind, b.shape[start:]}); kind != line && p.at(0) != p.at(count-1) {
		return fmt.Errorf("a ring is not closed: it must end where it starts, at [%v, %v]", p.at(0).x, p.at(0).y)
	}
	return nil
}

func (b *builder) position(text string) error {
	var v [3]float64
	n := numbers(text, v[:])
	if n < 2 {
		return fmt.Errorf("%.40q is not a position: it must be [longitude, latitude]", text)
	}
	if b.vertices++; b.vertices > MaxVertices {
		return errTooManyVertices
	}
	if h := &b.heights; h.Known {
		*h = Heights{min(h.Low, v[2]), max(h.High, v[2]), n > 2}
	}
	p := point{v[0], v[1]}
	b.shape = b.shape.appendPosition(p)
	return p.validate()
}

// numbers reads a piece of valid JSON as an array of numbers, of which it copies
// as many as fit into dst. It returns their count, or 0 for anything else.
func numbers(text string, dst []float64) (n int) {
	if len(text) < 2 || text[0] != '[' || text[len(text)-1] != ']' {
		return 0
	}
	for text = text[1:]; text != ""; n++ {
		v, size := decimal(text)
		if size == 0 {
			if size = strings.IndexByte(text, ','); size < 0 {
				size = len(text) - 1
			}
			var err error
			if v, err = strconv.ParseFloat(strings.TrimSpace(text[:size]), 64); err != nil {
				return 0
			}
		}
		if text = text[size+1:]; n < len(dst) {
			dst[n] = v
		}
	}
	return n
}

// decimal reads a number of up to 15 digits with no exponent, if a comma or the text's last byte follows it.
// Otherwise size is 0. Such digits and their power of ten are exact floats, so one division rounds correctly.
func decimal(text string) (v float64, size int) {
	const mostDigits = 15
	sign, whole, digits, point := 1.0, int64(0), 0, -1
	if text[0] == '-' {
		sign, size = -1, 1
	}
	for ; size < len(text)-1 && text[size] != ','; size++ {
		switch c := text[size]; {
		case c-'0' < 10:
			whole, digits = 10*whole+int64(c-'0'), digits+1
		case c == '.' && point < 0:
			point = digits
		default:
			return 0, 0
		}
	}
	if digits == 0 || digits > mostDigits {
		return 0, 0
	}
	if v = sign * float64(whole); point >= 0 {
		v /= math.Pow10(digits - point)
	}
	return v, size
}

// CheckBBox refuses a bbox that says s crosses the antimeridian while its edges
// run the long way round. Such a shape would never be found where it was meant.
func (s Shape) CheckBBox(bbox gjson.Result) error {
	var v [6]float64
	n := numbers(bbox.Raw, v[:])
	if n != 4 && n != 6 {
		return errors.New("bbox must be 4 or 6 numbers: west, south, east, north")
	}
	west, east := v[0], v[n/2]
	if east-west < 360 { // some write a crossing box with an edge beyond 180
		west, east = math.Remainder(west, 360), math.Remainder(east, 360)
	}
	if west <= east {
		return nil
	}
	farSide := (west + east) / 2
	for p := range s.paths() {
		if b := p.box(); b.West < farSide && farSide < b.East {
			return errors.New("bbox crosses the antimeridian but the edges run the long way round: split the geometry at longitude 180")
		}
	}
	return nil
}
