package sourcetest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// purgeGivingUp checks that the note of a shore then has one id, and not another.
func (a *archive) purgeGivingUp(shore *archive, stays, goes string) {
	a.t.Helper()
	clustertest.MustRun(a.t, "purge", "--dir", a.Folder(0), "--give-up-deletes")
	note, err := os.ReadFile(filepath.Join(a.Folder(0), "forwarded-to-"+shore.Nodes[0].Archive))
	if check(a.t, err); !strings.Contains(string(note), stays) || strings.Contains(string(note), goes) {
		a.t.Errorf("the note should have %s and not %s: %q", stays, goes, note)
	}
}

func TestAPurgeLeavesNoIDOfARefusedRecordThatIsDeleted(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	nests := numbered(strings.Replace(feature, "r#", "nest#", 1), 0, 3)
	shore.put(nests)
	boat.put(strings.ReplaceAll(nests, "Tern", "Gull"))
	boat.forward(shore, 1, "was not taken")
	boat.expect(0, "", "delete", "--id", "nest0")
	boat.purgeGivingUp(shore, "nest2", "nest0")
	boat.expect(0, "", "delete", "--id", "nest1")
	boat.Stop(0)
	boat.purgeGivingUp(shore, "nest2", "nest1")
}

func TestABatchWhoseRecordsAreAllGivenUpStopsNoForward(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	boat.put(numbered(strings.Replace(feature, "r#", "nest#", 1), 0, 1))
	boat.forward(shore, 0, "1 record")
	boat.expect(0, "", "delete", "--id", "nest0")
	boat.forwardWithNotes(shore.behind(func(body string) bool { return !strings.Contains(body, `"number":2`) }), 1, "", "--retry-for", "0s")
	boat.purgeGivingUp(shore, "Unsent", "nest0")
	boat.put(numbered(feature, 0, 1))
	boat.forward(shore, 0, "1 record and 0 deletes")
}
