package sourcetest

import "testing"

// This is expected to fail. It ends in an error once either bug no longer shows.
func TestKnownRowsThatLoseTheirHiding(t *testing.T) {
	t.Parallel()
	boat, shore := start(t), start(t)
	sync := func(row string) string {
		boat.loadAs("log", 0, "1 added", "date,title\n"+row+"\n", "--sync", "--whole")
		return boat.forward(shore, 0, "1 record")
	}
	for id := range shore.records(sync("2024,nest")) {
		shore.hide(id)
	}
	shore.hides(sync("2023,turtle nest"))

	shore.loadAs("open", 0, "", table(0, 2))
	shore.hide("openr0")
	shore.loadAs("open", 0, "1 deleted", table(1, 2), "--sync")
	shore.dir = t.TempDir()
	shore.loadAs("closed", 0, "1 added", table(0, 1), "--id-prefix", "open")
	shore.hides("closed")
}
