package datafile

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/peterstace/simplefeatures/geom"
	"github.com/tidwall/gjson"
)

// bareGeometry returns the geometry of a JSON object that is one itself, and the members that make it.
func (it *item) bareGeometry() (geometry string, from [2]string) {
	kind, parts := it.columns.get("type"), "coordinates"
	if kind.text == "GeometryCollection" {
		parts = "geometries"
	} else if !isOneOf(strings.TrimPrefix(kind.text, "Multi"), "Point LineString Polygon") {
		return "", from
	}
	list := it.columns.get(parts).json
	if !strings.HasPrefix(list, "[") {
		return "", from
	}
	return fmt.Sprintf(`{"type":%q,%q:%s}`, kind.text, parts, list), [2]string{"type", parts}
}

// readShape takes GeoJSON, WKT, or WKB in hex.
func readShape(text string) (string, error) {
	if strings.Count(text, "(")+strings.Count(text, "[") > 1<<18 { // both parsers recurse
		return "", fmt.Errorf("%.60q has too many parts", text)
	}
	if text[0] == '{' && gjson.Valid(text) {
		return text, nil
	}
	shape, err := geom.UnmarshalWKT(strings.TrimPrefix(text, "SRID=4326;"), geom.NoValidate{})
	if strings.HasPrefix(text, "01") || strings.HasPrefix(text, "00") {
		if shape, err = readHexWKB(text); err != nil {
			return "", fmt.Errorf("%.60q cannot be read as WKB: %w", text, err)
		}
	}
	if err != nil {
		return "", fmt.Errorf("%.60q is neither GeoJSON nor WKT: %w", text, err)
	}
	geometry, err := shape.MarshalJSON()
	return string(geometry), err
}

func pointGeometry(x, y float64) string {
	b := append(make([]byte, 0, 96), `{"type":"Point","coordinates":[`...)
	b = append(strconv.AppendFloat(b, x, 'f', -1, 64), ',')
	return string(append(strconv.AppendFloat(b, y, 'f', -1, 64), "]}"...))
}

// boxGeometry splits a box that crosses the antimeridian, as one with west > east does.
func boxGeometry(west, south, east, north float64) (string, error) {
	if south > north {
		return "", fmt.Errorf("the box's south, %v, is above its north, %v", south, north)
	}
	box := func(west, east float64) geom.Geometry {
		return geom.NewEnvelope(geom.XY{X: west, Y: south}, geom.XY{X: east, Y: north}).AsGeometry()
	}
	shape := box(west, east)
	if west > east {
		if a, b := box(west, 180), box(-180, east); a.IsPolygon() && b.IsPolygon() {
			shape = geom.NewMultiPolygon([]geom.Polygon{a.MustAsPolygon(), b.MustAsPolygon()}).AsGeometry()
		} else {
			shape = geom.NewGeometryCollection([]geom.Geometry{a, b}).AsGeometry()
		}
	}
	geometry, err := shape.ForceCCW().MarshalJSON()
	return string(geometry), err
}
