package main

import (
	"testing"

	"tidewater/internal/testing/cluster/clustertest"
)

// Each of these leaves a source with another number of records than its table has rows. They are expected to fail.
func TestKnownLimitsOfImports(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	table := func(rows int) string { return "id,date\n" + numbered("r#,2024-03-01", 0, rows) }
	load := func(o *owner, source, name, text string, flags ...string) {
		o.run(append([]string{"import", "--source", source, "--id-prefix", source, o.file(name, text)}, flags...)...)
	}
	load(o, "cut", "log", table(10))
	load(o, "cut", "log", table(9), "--sync")

	load(o, "edited", "log", "date,notes\n2024-03-01,calm\n")
	load(o, "edited", "log", "date,notes\n2024-03-01,rough\n")

	load(o, "respelled", "log", "catalogNumber,date\n007,2024-03-01\n")
	load(o, "respelled", "log", "catalogNumber,date\n7,2024-03-01\n")

	// The later import reaches the node at another address, so like one on another machine it does not know of the sync.
	load(o.meddled("/list", func(*owner) { load(o, "overtaken", "newer", table(10)) }), "overtaken", "log", table(9), "--sync")

	for source, rows := range map[string]int{"cut": 10, "edited": 1, "respelled": 1, "overtaken": 10} {
		held := len(o.versions(source))
		t.Run(source, func(t *testing.T) {
			if held == rows || held == 0 {
				t.Fatalf("this known bug no longer shows, with %d records: make it an ordinary test", held)
			}
			t.Logf("fails as expected: %d rows have %d records", rows, held)
		})
	}
}
