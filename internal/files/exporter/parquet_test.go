package exporter

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/peterstace/simplefeatures/geom"
	"github.com/tidwall/gjson"

	"tidewater/internal/search/coverage"
)

func parquetOf(t *testing.T, r Result, features ...string) *parquet.File {
	t.Helper()
	var out bytes.Buffer
	if err := holding(t, r, features...).WriteParquet(&out); err != nil {
		t.Fatal(err)
	}
	file, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err != nil || file.NumRows() != int64(len(features)) {
		t.Fatal(file, err)
	}
	return file
}

func TestAColumnHasATypeThatHoldsAllItsValues(t *testing.T) {
	for _, c := range []struct{ name, first, second, want string }{
		{"x", "1", "null", "INT(64,true) [1 <null>]"}, {"x", "1", "2.5", "DOUBLE [1 2.5]"}, {"x", "true", "false", "BOOLEAN [true false]"},
		{"x", "9007199254740993", "0.5", "STRING [9007199254740993 0.5]"}, {"x", "99999999999999999999", "1", "STRING [99999999999999999999 1]"},
		{"x", "7", `"007"`, "STRING [7 007]"}, {"x", `{"a":1}`, "[2]", `JSON [{"a":1} [2]]`}, {"x", `["a","b"]`, "[]", "STRING [a b <null>]"},
		{"updated", `"1970-01-01T01:00:01+01:00"`, `"0001-01-01T00:00:00Z"`, "TIMESTAMP(isAdjustedToUTC=true,unit=MICROS) [1000000 -62135596800000000]"},
		{"updated", `"1970-01-01 00:00:01+00:00"`, `"1970-01-01T00:00:60Z"`, "TIMESTAMP(isAdjustedToUTC=true,unit=MICROS) [1000000 59999999]"},
		{"updated", `"1970-01-01T00:00:00Z"`, `"soon"`, "STRING [1970-01-01T00:00:00Z soon]"}, {"Geometry", `"a"`, `"b"`, "STRING [a b]"},
	} {
		const feature = `{"id":"a","geometry":null,"properties":{%q:%s}}`
		file := parquetOf(t, Result{}, fmt.Sprintf(feature, c.name, c.first), fmt.Sprintf(feature, c.name, c.second))
		paths := file.Schema().Columns()
		last, _ := file.Schema().Lookup(paths[len(paths)-1]...)
		rows, values := make([]parquet.Row, 2), []string{}
		_, _ = parquet.NewReader(file).ReadRows(rows)
		for _, row := range rows {
			for _, v := range row {
				if v.Column() == last.ColumnIndex {
					values = append(values, v.String())
				}
			}
		}
		if got := fmt.Sprint(last.Node.Type(), " ", values); got != c.want || !strings.HasSuffix(paths[len(paths)-1][0], c.name) {
			t.Errorf("%+v: got %s in %s", c, got, paths)
		}
	}
}

func TestParquetMetadataHasTheShapesAndTheCoverage(t *testing.T) {
	file := parquetOf(t, Result{Partial: true, Missing: []coverage.Missing{{Archive: "b"}}},
		`{"geometry":{"type":"Point","coordinates":[1,2,3]}}`, `{"geometry":null}`, `{"geometry":{"type":"LineString","coordinates":[[-4,5],[6,7]]}}`)
	geo, _ := file.Lookup("geo")
	report, _ := file.Lookup(coverageKey)
	got := gjson.Get(geo, "columns.geometry.[geometry_types,bbox]").Raw + gjson.Get(report, "[status,missing.0.archive]").Raw
	if want := `[["LineString","Point Z"],[-4,2,3,6,7,3]]["partial","b"]`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	parquetOf(t, Result{})
}

func TestParquetHasEachGeometryAsTheNodeReadsIt(t *testing.T) {
	for _, geometry := range []string{
		`{"type":"MultiPoint","coordinates":[[],[1,2],[ ]]}`,
		`{"type":"MultiLineString","coordinates":[[],[[1,2],[1,2]]]}`,
		`{"type":"MultiPolygon","coordinates":[[],[[[1,2],[1,2],[1,2],[1,2]]]]}`,
		`{"type":"Point","coordinates":[1,2],"Coordinates":[3,4],"geometries":7}`,
		`{"type":"GeometryCollection","geometries":[{"type":"MultiPoint","coordinates":[[]]},{"type":"Point","coordinates":[]},{"type":"Point","coordinates":[1,2,3,4,5]}]}`,
	} {
		geo, _ := parquetOf(t, Result{}, `{"geometry":`+geometry+`}`).Lookup("geo")
		if box := gjson.Get(geo, "columns.geometry.bbox").Raw; box != "[1,2,1,2]" && box != "[1,2,3,1,2,3]" {
			t.Errorf("%s lies in %s", geometry, box)
		}
	}
}

func TestParquetKeepsTheHeightsOfSomePositions(t *testing.T) {
	for geometry, want := range map[string]string{
		`{"type":"LineString","coordinates":[[1,2,-30],[3,4]]}`:                                                                      "LINESTRING Z (1 2 -30,3 4 NaN)",
		`{"type":"MultiPoint","coordinates":[[1,2],[3,4,5,6]]}`:                                                                      "MULTIPOINT Z ((1 2 NaN),(3 4 5))",
		`{"type":"MultiPolygon","coordinates":[[],[[[0,0,1],[1,0],[1,1],[0,0,1]]]]}`:                                                 "MULTIPOLYGON Z (EMPTY,((0 0 1,1 0 NaN,1 1 NaN,0 0 1)))",
		`{"type":"GeometryCollection","geometries":[{"type":"MultiPoint","coordinates":[]},{"type":"Point","coordinates":[1,2,3]}]}`: "GEOMETRYCOLLECTION Z (MULTIPOINT Z EMPTY,POINT Z (1 2 3))",
		`{"type":"LineString","coordinates":[[1,2],[3,4]]}`:                                                                          "LINESTRING(1 2,3 4)",
	} {
		rows := make([]parquet.Row, 1)
		if n, _ := parquet.NewReader(parquetOf(t, Result{}, `{"geometry":`+geometry+`}`)).ReadRows(rows); n != 1 {
			t.Fatalf("%s has no row", geometry)
		}
		if got, err := geom.UnmarshalWKB(rows[0][keyColumns].ByteArray(), geom.NoValidate{}); err != nil || got.AsText() != want {
			t.Errorf("%s became %s, %v", geometry, got.AsText(), err)
		}
	}
}

func TestAnEmptyGeometryIsNoneAndANamelessPropertyGetsAName(t *testing.T) {
	file := parquetOf(t, Result{}, `{"geometry":{"type":"MultiPolygon","coordinates":[]},"properties":{"":1}}`)
	rows := make([]parquet.Row, 1)
	_, _ = parquet.NewReader(file).ReadRows(rows)
	if geometry, corner := rows[0][keyColumns], rows[0][keyColumns+1]; !geometry.IsNull() || !corner.IsNull() {
		t.Errorf("the geometry is %v, and its box begins at %v", geometry, corner)
	}
	if _, ok := file.Schema().Lookup("properties."); !ok {
		t.Errorf("the columns are %q", file.Schema().Columns())
	}
}
