package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// This is expected to fail, as is the next. Each ends in an error once its bug no longer shows.
func TestKnownRestoreThatHidesPublicRecordsAtItsSecondRun(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	public := strings.Replace(feature, `"Tern"`, `"Tern","tidewater:source":"cores"`, 1)
	first := numbered(strings.Replace(public, `"Tern"`, `"Gull","tidewater:visibility":"own","tidewater:source_visibility":"own"`, 1), 0, 1)
	a.load(0, "", "--source", "cores", a.file("export", first))
	a.load(0, "", "--source", "cores", a.file("export", first+numbered(public, 1, 2)))
	a.hides("cores", "Gull", "Tern")
}

func TestKnownHalfRowOfACopyThatIsLoaded(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	start(t).loadAs("gauge", 0, "2 added", "date,depth\n2023,1234\n2024,12")
}

// This is expected to fail. It ends in an error once its bug no longer shows.
func TestKnownCopyThatIsForwardedWithoutItsNote(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := copyOfADeletedRecord(t)
	boat.dir = t.TempDir()
	boat.forwardWithNotes(shore, 0, "Forwarded 1 record ")
}
