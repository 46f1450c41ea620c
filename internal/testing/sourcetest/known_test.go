package sourcetest

import (
	"net/http"
	"strings"
	"testing"
)

// Each of these imports exits with 0, and leaves another number of records than its source has rows. They are expected to fail.
func TestKnownRowsThatAreMiscounted(t *testing.T) {
	t.Parallel()
	a := start(t)
	load := func(source string, args ...string) {
		a.load(0, "", append(args, "--source", source, "--id-prefix", source)...)
	}
	load("respelled", a.file("log", "id,date\nA17,2024\n"))
	load("respelled", a.file("log", "id,date\nsite-A17,2025\n"))

	s, rows := newSite(t, ""), strings.Fields(numbered(feature, 0, 20))
	s.set(func(w http.ResponseWriter, r *http.Request) {
		writePage(w, r, rows)
		rows = rows[1:]
	})
	load("slipped", s.url)

	load("rolled", "--append", a.file("haul", "date,length\n2024,20\n2024,21\n"))
	load("rolled", "--append", a.file("haul", "date,length\n2024,21\n2024,22\n"))

	for range 2 {
		a.dir = t.TempDir()
		load("swallowed", "--append", a.file("part", "date,length\n2024,20\n"))
	}

	for source, rows := range map[string]int{"respelled": 1, "slipped": 20, "rolled": 4, "swallowed": 2} {
		if held := len(a.records(source)); held == rows {
			t.Errorf("%s: this known bug no longer shows: make it an ordinary test", source)
		} else {
			t.Logf("%s fails as expected: %d rows have %d records", source, rows, held)
		}
	}
}
