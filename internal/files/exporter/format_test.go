package exporter

import (
	"strings"
	"testing"

	"tidewater/internal/storage/vfs"
)

func TestAFileHoldsTheFormatThatItsNamePromises(t *testing.T) {
	spool, err := vfs.ScratchFile()
	if err != nil {
		t.Fatal(err)
	}
	defer spool.Close()
	if _, err := spool.WriteString(`{"id":"a"}` + "\n"); err != nil {
		t.Fatal(err)
	}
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
			err = write(&Result{Records: 1, spool: spool}, &got)
		}
		if err != nil {
			got.WriteString(err.Error())
		}
		if !strings.HasPrefix(got.String(), c.want) {
			t.Errorf("%+v: got %s", c, &got)
		}
	}
}
