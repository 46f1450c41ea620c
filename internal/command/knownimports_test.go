package command

import (
	"testing"

	"tidewater/internal/testing/clustertest"
)

// A cut takes just the rows that had moved to the end, and so looks like their removal. This is expected to fail.
func TestKnownLimitsOfImports(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const rows = 40
	o.run("import", "--source", "log", o.file("log", "id,date\n"+numbered("r#,2024-03-01", 0, rows)))
	o.run("import", "--source", "log", "--sync", o.file("log", "id,date\n"+numbered("r#,2024-03-01", 5, rows)))
	if held := len(o.versions("log")); held == rows || held == 0 {
		t.Fatalf("this known bug no longer shows, with %d records: make it an ordinary test", held)
	}
}

func TestAServedRecordWithADatetimeOutsideItsSpanImportsAgain(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	_, err := o.node.Bulk(t.Context(), o.archive, []byte(`{"type":"Feature","id":"a","geometry":null,"properties":`+
		`{"datetime":"2021-01-01T00:00:00Z","start_datetime":"2024-03-14T00:00:00Z","end_datetime":"2024-03-14T23:59:59.999999Z"}}`))
	check(t, err)
	served, err := o.node.Get(t.Context(), o.archive, "a")
	check(t, err)
	o.expect(0, "1 unchanged", "import", o.file("page", string(served)))
}

// A page that names its successor in words that are not known gets the wrong exit code. This is expected to fail.
func TestKnownFilesThatAreMisread(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	collection := func(member string) string {
		return `{"type":"FeatureCollection",` + member + `,"features":[{"type":"Feature","id":"a","geometry":null,"properties":{"date":"2024"}}]}`
	}
	o.expect(0, "1 added", "import", o.file("page", collection(`"weiter":"b"`)))
}
