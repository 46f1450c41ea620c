package main

import (
	"testing"

	"tidewater/internal/testing/cluster/clustertest"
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

	// The later import reaches the node at another address, so like one on another machine it does not know of the sync.
	load(o.meddled("/list", func(*owner) { load(o, "overtaken", "newer", table(rows)) }), "overtaken", "log", table(rows-1), "--sync")

	for _, source := range []string{"cut", "overtaken"} {
		held := len(o.versions(source))
		t.Run(source, func(t *testing.T) {
			if held == rows || held == 0 {
				t.Fatalf("this known bug no longer shows, with %d records: make it an ordinary test", held)
			}
			t.Logf("fails as expected: %d rows have %d records", rows, held)
		})
	}
}
