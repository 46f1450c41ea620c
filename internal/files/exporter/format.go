package exporter

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
)

var writers = map[string]func(*Result, io.Writer) error{
	"geojson": (*Result).WriteGeoJSON, "ndjson": (*Result).WriteNDJSON, "csv": (*Result).WriteCSV, "parquet": (*Result).WriteParquet,
}

// formats gives the format for each ending of a file's name. Endings such as txt promise none.
var formats = map[string]string{
	"csv": "csv", "geojson": "geojson", "json": "geojson", "ndjson": "ndjson", "jsonl": "ndjson", "geojsonl": "ndjson", "ndgeojson": "ndjson",
	"parquet": "parquet", "geoparquet": "parquet", "pq": "parquet",
	"txt": "geojson", "out": "geojson", "dat": "geojson", "tmp": "geojson", "bak": "geojson",
}

// foreign are the endings of formats that are not written. No flag puts another format under them.
var foreign = strings.Fields(`arrow feather avro orc gpkg sqlite sqlite3 spatialite db duckdb sql gdb shp shz dbf fgb
	flatgeobuf topojson geojsons geojsonseq kml kmz gml gpx dxf wkt wkb mbtiles pmtiles nc netcdf h5 hdf5 zarr tif tiff geotiff
	xls xlsx xlsm ods numbers tsv tab xml yaml html pdf docx gz tgz bz2 xz zst zip 7z tar`)

// Writer returns the method that writes a format, or if that is empty, the
// format that a file's name promises. Its errors speak of the export command.
func Writer(format, path string) (func(*Result, io.Writer) error, error) {
	ending := strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))
	// The ending of tmp.x7Kq2Lw9aB or of dump.2024 names no format.
	namesFormat := ending != "" && len(ending) <= 5 && ending[0] >= 'a'
	switch {
	case slices.Contains(foreign, ending):
		return nil, fmt.Errorf("export does not write .%s files; name the file .geojson, .ndjson, .csv or .parquet, and convert it, as with ogr2ogr", ending)
	case formats[ending] == "parquet" && format != "" && format != "parquet":
		return nil, fmt.Errorf("--format: a .%s file cannot hold %s", ending, format)
	case format == "" && formats[ending] == "" && namesFormat:
		return nil, fmt.Errorf("export does not know .%s files; name the file .geojson, .ndjson, .csv or .parquet, or give --format", ending)
	}
	write, ok := writers[cmp.Or(format, formats[ending], "geojson")]
	if !ok {
		return nil, fmt.Errorf("--format: %q is not geojson, ndjson, csv or parquet", format)
	}
	return write, nil
}
