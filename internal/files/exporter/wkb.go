package exporter

import (
	"math"
	"slices"

	"github.com/peterstace/simplefeatures/geom"
	"github.com/tidwall/gjson"
)

// shapeOf returns what a node reads of a stored geometry. WKB has a height for every position or for none, so one that is missing
// beside others is NaN. Simplefeatures' own reader would drop them all, and would take a foreign member such as Coordinates for the real one.
func shapeOf(geometry gjson.Result) geom.Geometry {
	var r shapeReader
	shape := r.geometry(geometry)
	if !r.hasHeight {
		return shape.Force2D()
	}
	return shape
}

type shapeReader struct{ hasHeight bool }

func (r *shapeReader) geometry(g gjson.Result) geom.Geometry {
	var shape geom.Geometry
	switch list := g.Get("coordinates"); g.Get("type").Str {
	case "Point":
		shape = r.point(list).AsGeometry()
	case "MultiPoint":
		shape = geom.NewMultiPoint(slices.DeleteFunc(readEach(list, r.point), geom.Point.IsEmpty)).AsGeometry()
	case "LineString":
		shape = r.line(list).AsGeometry()
	case "MultiLineString":
		shape = geom.NewMultiLineString(readEach(list, r.line)).AsGeometry()
	case "Polygon":
		shape = r.polygon(list).AsGeometry()
	case "MultiPolygon":
		shape = geom.NewMultiPolygon(readEach(list, r.polygon)).AsGeometry()
	default:
		shape = geom.NewGeometryCollection(readEach(g.Get("geometries"), r.geometry)).AsGeometry()
	}
	return withHeights(shape)
}

func (r *shapeReader) point(position gjson.Result) geom.Point {
	if !position.Get("0").Exists() {
		return geom.NewEmptyPoint(geom.DimXYZ)
	}
	xyz := r.position(position)
	return geom.NewPoint(geom.Coordinates{XY: geom.XY{X: xyz[0], Y: xyz[1]}, Z: xyz[2], Type: geom.DimXYZ})
}

func (r *shapeReader) line(positions gjson.Result) geom.LineString {
	return geom.NewLineString(geom.NewSequence(slices.Concat(readEach(positions, r.position)...), geom.DimXYZ))
}

func (r *shapeReader) polygon(rings gjson.Result) geom.Polygon {
	return withHeights(geom.NewPolygon(readEach(rings, r.line)))
}

func (r *shapeReader) position(numbers gjson.Result) []float64 {
	xyz := readEach(numbers, gjson.Result.Float)
	r.hasHeight = r.hasHeight || len(xyz) > 2
	return append(xyz, math.NaN())[:3]
}

// withHeights is for a shape with no parts, which would take the heights from any that it stands beside.
func withHeights[S interface {
	IsEmpty() bool
	ForceCoordinatesType(geom.CoordinatesType) S
}](shape S) S {
	if shape.IsEmpty() {
		return shape.ForceCoordinatesType(geom.DimXYZ)
	}
	return shape
}

func readEach[T any](list gjson.Result, read func(gjson.Result) T) (parts []T) {
	for _, part := range list.Array() {
		parts = append(parts, read(part))
	}
	return parts
}
