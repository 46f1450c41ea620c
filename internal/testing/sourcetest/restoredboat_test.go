package sourcetest

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestARestoredBoatForwardsTheRestOfItsVoyage(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	for _, forwardedSince := range []bool{false, true} {
		boat, shore, backup := start(t), start(t), filepath.Join(t.TempDir(), "backup")
		dir := boat.Folder(0)
		boat.put(numbered(feature, 0, 1))
		boat.forward(shore, 0, "1 record")
		boat.put(numbered(feature, 1, 3))
		clustertest.MustRun(t, "backup", "--dir", dir, "--to", backup)
		if forwardedSince {
			boat.forward(shore, 0, "2 records")
			shore.expect(0, "", "delete", "--id", "r2")
		}
		boat.Stop(0)
		lost, err := os.ReadDir(dir)
		clustertest.Check(t, err)
		for _, file := range lost {
			if file.Name() != config.KeyFile && file.Name() != config.WriteTokenFile {
				clustertest.Check(t, os.RemoveAll(filepath.Join(dir, file.Name())))
			}
		}
		clustertest.MustRun(t, "restore", "--dir", dir, "--from", backup)
		boat.Launch(0)
		boat.VouchOnceAsked(0, "restored")
		boat.Up()
		boat.put(numbered(feature, 3, 10))
		if !forwardedSince {
			boat.forward(shore, 0, "9 records")
			shore.holds("", 10)
			continue
		}
		boat.forward(shore, 1, "restored or copied")
		boat.forward(shore, 1, `lacks "r2"`, "--from", "now")
		shore.holds("", 9)

		// From then on, now means now.
		boat.put(numbered(feature, 10, 12))
		boat.forward(shore, 0, "0 records", "--from", "now")
	}
}
