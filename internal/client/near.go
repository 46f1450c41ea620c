package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/peterstace/simplefeatures/geom"
)

const (
	earthRadius = 6371008.8 // metres, of the sphere on which distances are taken
	maxRadius   = 1000e3
	circleSides = 64
	sliver      = 1e-12 // square degrees
)

// units gives the metres in each unit of a radius.
var units = map[string]float64{"m": 1, "km": 1000, "mi": 1609.344, "nmi": 1852}

// ParseRadius reads a distance such as 20km, in metres.
func ParseRadius(text string) (float64, error) {
	number := strings.TrimRight(strings.ToLower(text), "abcdefghijklmnopqrstuvwxyz")
	n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	unit, known := units[strings.ToLower(text)[len(number):]]
	if err != nil || !known {
		return 0, fmt.Errorf("%q is not a number with the unit m, km, mi or nmi, such as 20km", text)
	}
	if n *= unit; n < 1 || n > maxRadius || math.IsNaN(n) {
		return 0, fmt.Errorf("%s is not from 1m to %.0fkm", text, maxRadius/1000)
	}
	return n, nil
}

// PointAt reads LON,LAT. It returns no place, and no error, for text that is not two numbers.
func PointAt(text string) ([]Place, error) {
	first, second, _ := strings.Cut(text, ",")
	lon, errLon := strconv.ParseFloat(strings.TrimSpace(first), 64)
	lat, errLat := strconv.ParseFloat(strings.TrimSpace(second), 64)
	switch {
	case errLon == nil && errLat == nil && math.Abs(lon) <= 180 && math.Abs(lat) <= 90:
		return []Place{{Geometry: fmt.Appendf(nil, `{"type":"Point","coordinates":[%v,%v]}`, lon, lat)}}, nil
	case errLon == nil && errLat == nil:
		return nil, fmt.Errorf("%q is not a longitude from -180 to 180 and then a latitude from -90 to 90", text)
	}
	return nil, nil
}

// Around returns the area that lies within some metres of any of the places.
func Around(places []Place, metres float64) (json.RawMessage, error) {
	whole, err := geom.UnmarshalGeoJSON(Union(places), geom.NoValidate{})
	if err != nil {
		return nil, err
	}
	angle := metres / earthRadius
	var parts, beside []geom.Geometry
	for _, part := range whole.Force2D().Dump() {
		outlines := []geom.Geometry{part}
		if part.IsPolygon() {
			// A union goes wrong with rings that cross themselves or have next to no area, and a node does not. So those are sent as they are.
			if outlines = part.Boundary().Dump(); part.Validate() == nil && part.Area() > sliver {
				parts = append(parts, part)
			} else {
				beside = append(beside, part)
			}
		}
		for _, outline := range outlines {
			if parts, err = appendBand(parts, outline.DumpCoordinates(), angle); err != nil {
				return nil, err
			}
		}
	}
	area, err := unite(parts)
	if err == nil {
		area, err = wrapped(area)
	}
	if err != nil {
		return nil, err
	}
	if len(beside) > 0 {
		area = geom.NewGeometryCollection(append(beside, area)).AsGeometry()
	}
	return area.MarshalJSON()
}

// appendBand appends, for each step of a path, the hull of the circles around its ends.
func appendBand(parts []geom.Geometry, path geom.Sequence, angle float64) ([]geom.Geometry, error) {
	var before []float64
	for i := range path.Length() {
		at := path.GetXY(i)
		if math.Abs(at.Y)+angle*180/math.Pi >= 89 {
			return nil, errors.New("the area comes within a degree of a pole; give it as a --bbox")
		}
		from := path.GetXY(max(i-1, 0))
		// A circle is wider on the map the nearer it is to a pole, so a hull is too wide unless its step is short.
		steps := max(1, math.Ceil(math.Abs(at.Y-from.Y)/stepAt(max(math.Abs(at.Y), math.Abs(from.Y))+angle*180/math.Pi)))
		for step := 1.0; step <= steps; step++ {
			ring := circle(at.Add(from.Sub(at).Scale(1-step/steps)), angle)
			if i > 0 || path.Length() == 1 {
				parts = append(parts, geom.NewLineString(geom.NewSequence(append(before, ring...), geom.DimXY)).ConvexHull())
			}
			before = ring
		}
	}
	return parts, nil
}

// stepAt returns the degrees of latitude over which the width of a circle is straight to within 0.1%, up to some latitude.
func stepAt(latitude float64) float64 {
	const tolerance = 0.001
	tan := math.Tan(latitude * math.Pi / 180)
	return math.Sqrt(8*tolerance/(1+2*tan*tan)) * 180 / math.Pi
}

// circle returns longitudes and latitudes, in turn, of a polygon that just holds the points at an angle from a centre.
func circle(centre geom.XY, angle float64) (ring []float64) {
	const radian = 180 / math.Pi
	sinLat, cosLat := math.Sincos(centre.Y / radian)
	sinFar, cosFar := math.Sincos(angle / math.Cos(math.Pi/circleSides))
	for i := range circleSides {
		east, north := math.Sincos(2 * math.Pi * float64(i) / circleSides)
		sinTo := sinLat*cosFar + cosLat*sinFar*north
		ring = append(ring, centre.X+radian*math.Atan2(east*sinFar*cosLat, cosFar-sinLat*sinTo), radian*math.Asin(sinTo))
	}
	return ring
}

// wrapped moves what lies beyond the antimeridian to the other side of the map.
func wrapped(area geom.Geometry) (geom.Geometry, error) {
	world := geom.NewEnvelope(geom.XY{X: -180, Y: -90}, geom.XY{X: 180, Y: 90})
	if world.Covers(area.Envelope()) {
		return area, nil
	}
	var parts []geom.Geometry
	for _, shift := range []float64{-360, 0, 360} {
		part, err := geom.Intersection(world.AsGeometry(), area.TransformXY(func(p geom.XY) geom.XY { return geom.XY{X: p.X + shift, Y: p.Y} }))
		if err != nil {
			return area, err
		}
		parts = append(parts, part)
	}
	area, err := unite(parts)
	// A cut can be rounded to just beyond the edge.
	return area.TransformXY(func(p geom.XY) geom.XY { return geom.XY{X: min(max(p.X, -180), 180), Y: p.Y} }), err
}

// unite joins shapes two at a time. geom.UnionMany can leave a hole where one shape covers a gap between others.
func unite(parts []geom.Geometry) (geom.Geometry, error) {
	switch len(parts) {
	case 0:
		return geom.Geometry{}, errors.New("the place has no coordinates")
	case 1:
		return parts[0], nil
	}
	a, errA := unite(parts[:len(parts)/2])
	b, errB := unite(parts[len(parts)/2:])
	if err := cmp.Or(errA, errB); err != nil {
		return a, err
	}
	return geom.Union(a, b)
}
