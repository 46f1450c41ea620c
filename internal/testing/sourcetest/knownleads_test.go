package sourcetest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// These are expected to fail, as the README says. Each ends in an error once its bug no longer shows.

func TestKnownIDOfARefusedRecordThatOutlastsAPurge(t *testing.T) {
	t.Parallel()
	boat, shore := start(t), start(t)
	nest := strings.Replace(feature, "r#", "eagles-nest", 1)
	shore.put(nest)
	boat.put(strings.Replace(nest, "Tern", "Gull", 1))
	boat.forward(shore, 1, "was not taken")
	boat.expect(0, "", "delete", "--id", "eagles-nest")
	boat.Stop(0)
	clustertest.MustRun(t, "purge", "--dir", boat.Folder(0), "--give-up-deletes")
	note, err := os.ReadFile(filepath.Join(boat.Folder(0), "forwarded-to-"+shore.Nodes[0].Archive))
	if check(t, err); !strings.Contains(string(note), "eagles-nest") {
		t.Error("this known bug no longer shows: make it an ordinary test")
	}
}
