package exporter

import (
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestAFileHoldsTheFormatThatItsNamePromises(t *testing.T) {
	r := holding(t, Result{}, `{"id":"a"}`)
	const geojson, ndjson, csv = `{"type":"FeatureCollection"`, `{"id":"a"}`, "\ufeffid,"
	for _, c := range []struct{ format, path, want string }{
		{"", "", geojson}, {"", "a.json", geojson}, {"", "tmp.x7Kq2Lw9aB", geojson}, {"", "dump.2024", geojson},
		{"", "A.CSV", csv}, {"csv", "a.txt", csv}, {"csv", "a.log", csv}, {"", "a.jsonl", ndjson}, {"ndjson", "", ndjson},
		{"", "a.parquet", "PAR1"}, {"parquet", "", "PAR1"}, {"csv", "a.parquet", "--format"}, {"", "a.xlsx", "export does not write"}, {"csv", "a.GPKG", "export does not write"}, {"", "a.csv.gz", "export does not write"},
		{"", "a.mif", "export does not know"}, {"gpkg", "", "--format"},
	} {
		var got strings.Builder
		write, err := Writer(c.format, c.path)
		if err == nil {
			err = write(r, &got)
		}
		if err != nil {
			got.WriteString(err.Error())
		}
		if !strings.HasPrefix(got.String(), c.want) {
			t.Errorf("%+v: got %s", c, &got)
		}
	}
}

// holding returns r with a spool of some features.
func holding(t *testing.T, r Result, features ...string) *Result {
	var err error
	if r.spool.file, err = vfs.NamelessFile(""); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	for _, feature := range features {
		at, err := r.spool.add(appendFrame(nil, new(note), []byte(feature+"\n")))
		if err != nil {
			t.Fatal(err)
		}
		r.frames = append(r.frames, place{at: at})
	}
	return &r
}
