package main

import (
	"testing"

	"tidewater/internal/testing/clustertest"
)

// Each of these leaves a source with fewer records than its table has rows. They are expected to fail.
func TestKnownLimitsOfImports(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const rows = 10
	table := func(rows int) string { return "id,date\n" + numbered("r#,2024-03-01", 0, rows) }
	load := func(o *owner, source, name, text string, flags ...string) {
		o.run(append([]string{"import", "--source", source, "--id-prefix", source, o.file(name, text)}, flags...)...)
	}
	load(o, "cut", "log", table(rows))
	load(o, "cut", "log", table(rows-1), "--sync")

	// The cut takes just the rows that stand last and have the lowest ids, and no note of their order is kept.
	const long = 4 * rows
	load(o, "moved", "log", table(long))
	load(o, "moved", "log", "id,date\n"+numbered("r#,2024-03-01", rows/2, long), "--sync")

	for source, rows := range map[string]int{"cut": rows, "moved": long} {
		held := len(o.versions(source))
		t.Run(source, func(t *testing.T) {
			if held == rows || held == 0 {
				t.Fatalf("this known bug no longer shows, with %d records: make it an ordinary test", held)
			}
			t.Logf("fails as expected: %d rows have %d records", rows, held)
		})
	}
}

// Only an export marks a datetime that was stored outside its span. This is expected to fail.
func TestKnownPageThatDoesNotImportAgain(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	_, err := o.node.Bulk(t.Context(), o.archive, []byte(`{"type":"Feature","id":"a","geometry":null,"properties":`+
		`{"datetime":"2021-01-01T00:00:00Z","start_datetime":"2024-03-14T00:00:00Z","end_datetime":"2024-03-14T23:59:59.999999Z"}}`))
	check(t, err)
	served, err := o.node.Get(t.Context(), o.archive, "a")
	check(t, err)
	o.expect(exitFailure, "conflicts with", "import", "--print", o.file("page", string(served)))
}

// Each of these files gets the wrong exit code. They are expected to fail.
func TestKnownFilesThatAreMisread(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	collection := func(member string) string {
		return `{"type":"FeatureCollection",` + member + `,"features":[{"type":"Feature","id":"a","geometry":null,"properties":{"date":"2024"}}]}`
	}
	o.expect(0, "1 added", "import", o.file("page", collection(`"resume_from":"b"`)))
	o.expect(exitPartial, "another page", "import", "--print", o.file("whole", collection(`"next":"spring"`)))
}
