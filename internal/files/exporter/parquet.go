package exporter

import (
	"encoding/json"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/peterstace/simplefeatures/geom"
	"github.com/tidwall/gjson"
)

// groupBytes of JSON make a row group, which the writer holds in memory, compressed.
const groupBytes = 64 << 20

// coverageKey is where a Parquet file's metadata has the coverage.
const coverageKey = "tidewater:coverage"

// WriteParquet writes GeoParquet 1.1, with a column for each property that any record has.
// It reads the records twice: for the columns and their types, and then to write them.
func (r *Result) WriteParquet(w io.Writer) error {
	t, err := r.newTable()
	if err != nil {
		return err
	}
	out := parquet.NewWriter(w, t.schema(), parquet.Compression(&parquet.Zstd), parquet.DataPageVersion(1),
		parquet.PageBufferSize(min(256<<10, groupBytes/4/len(t.columns))), parquet.SkipPageBounds("geometry"),
		parquet.KeyValueMetadata(coverageKey, r.coverage()))
	rows, size, shapes := make([]parquet.Row, 1), 0, shapes{types: map[string]bool{}}
	err = r.each(func(feature string) error {
		t.fill(feature)
		rows[0] = t.appendRest(shapes.append(t.appendKeys(rows[0][:0]), t.geometry))
		if _, err := out.WriteRows(rows); err != nil {
			return err
		}
		if size += len(feature); size < groupBytes {
			return nil
		}
		size = 0
		return out.Flush()
	})
	if err != nil {
		return err
	}
	out.SetKeyValueMetadata("geo", shapes.metadata())
	return out.Close()
}

var corners = []string{"xmin", "ymin", "xmax", "ymax"}

// shapes writes the columns geometry and bbox, and keeps what the file's metadata says of them.
type shapes struct {
	types   map[string]bool
	extent  geom.Envelope
	heights []float64 // the least and the greatest, if there are any
	wkb     []byte
}

func (s *shapes) append(row parquet.Row, geometry gjson.Result) parquet.Row {
	var box geom.Envelope
	wkb := parquet.NullValue().Level(0, 0, keyColumns)
	if g := shapeOf(geometry); !g.IsEmpty() { // one that is has no box, and GeoParquet wants both or neither
		name := g.Type().String()
		if g.CoordinatesType().Is3D() {
			name += " Z"
			s.noteHeights(g.DumpCoordinates())
		}
		box, s.wkb, s.types[name] = g.Envelope(), g.AppendWKB(s.wkb[:0]), true
		wkb, s.extent = parquet.ByteArrayValue(s.wkb).Level(0, 1, keyColumns), s.extent.ExpandToIncludeEnvelope(box)
	}
	row = append(row, wkb)
	low, high, ok := box.MinMaxXYs()
	for i, corner := range [...]float64{low.X, low.Y, high.X, high.Y} {
		if ok {
			row = append(row, parquet.DoubleValue(corner).Level(0, 1, keyColumns+1+i))
		} else {
			row = append(row, parquet.NullValue().Level(0, 0, keyColumns+1+i))
		}
	}
	return row
}

func (s *shapes) noteHeights(positions geom.Sequence) {
	for i := range positions.Length() {
		switch z := positions.Get(i).Z; {
		case math.IsNaN(z) || math.IsInf(z, 0):
		case s.heights == nil:
			s.heights = []float64{z, z}
		default:
			s.heights[0], s.heights[1] = min(s.heights[0], z), max(s.heights[1], z)
		}
	}
}

// metadata names no coordinate system, which means WGS 84 with longitude first.
func (s *shapes) metadata() string {
	covering := map[string][]string{}
	for _, corner := range corners {
		covering[corner] = []string{"bbox", corner}
	}
	column := map[string]any{
		"encoding":       "WKB",
		"geometry_types": append([]string{}, slices.Sorted(maps.Keys(s.types))...),
		"covering":       map[string]any{"bbox": covering},
	}
	if low, high, ok := s.extent.MinMaxXYs(); ok && s.heights != nil {
		column["bbox"] = []float64{low.X, low.Y, s.heights[0], high.X, high.Y, s.heights[1]}
	} else if ok {
		column["bbox"] = []float64{low.X, low.Y, high.X, high.Y}
	}
	text, _ := json.Marshal(map[string]any{ // numbers that came from JSON always encode
		"version": "1.1.0", "primary_column": "geometry", "columns": map[string]any{"geometry": column},
	})
	return string(text)
}
