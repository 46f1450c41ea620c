package sourcetest

import (
	"strings"
	"testing"
)

// This is expected to fail. It ends in an error once any of its bugs no longer shows.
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

	// The time is corrected, and the new record is forwarded before the old one is deleted.
	for id := range shore.records("") {
		shore.hide(id)
	}
	boat.loadAs("log", 0, "1 added", "date,title\n2022,turtle nest\n", "--append")
	boat.forward(shore, 0, "1 record")
	boat.loadAs("log", 0, "1 deleted", "date,title\n2022,turtle nest\n", "--sync", "--whole")
	shore.hides(boat.forward(shore, 0, "1 delete"))

	shore.loadAs("open", 0, "", table(0, 2))
	shore.hide("openr0")
	shore.loadAs("open", 0, "1 deleted", table(1, 2), "--sync")
	shore.dir = t.TempDir()
	shore.loadAs("closed", 0, "1 added", table(0, 1), "--id-prefix", "open")
	shore.hides("closed")
}

// This is expected to fail, as is the next. Each ends in an error once its bug no longer shows.
func TestKnownRestoreThatHidesPublicRecordsAtItsSecondRun(t *testing.T) {
	t.Parallel()
	a := start(t)
	public := strings.Replace(feature, `"Tern"`, `"Tern","tidewater:source":"cores"`, 1)
	first := numbered(strings.Replace(public, `"Tern"`, `"Gull","tidewater:visibility":"own","tidewater:source_visibility":"own"`, 1), 0, 1)
	a.load(0, "", "--source", "cores", a.file("export", first))
	a.load(0, "", "--source", "cores", a.file("export", first+numbered(public, 1, 2)))
	a.hides("cores", "Gull", "Tern")
}

func TestKnownHalfRowOfACopyThatIsLoaded(t *testing.T) {
	t.Parallel()
	start(t).loadAs("gauge", 0, "2 added", "date,depth\n2023,1234\n2024,12", "--append")
}

// This is expected to fail. It ends in an error once its bug no longer shows.
func TestKnownCopyThatIsForwardedWithoutItsNote(t *testing.T) {
	t.Parallel()
	boat, shore := copyOfADeletedRecord(t)
	boat.dir = t.TempDir()
	boat.forwardWithNotes(shore, 0, "Forwarded 1 record ")
}

// This is expected to fail. It ends in an error once either of its bugs no longer shows.
func TestKnownHiddenRowsThatPassForNewOnes(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.loadAs("ids", 0, "", "id,date,title\nA17,2024,nest\n")
	a.hide("idsA17")
	a.loadAs("ids", 0, "1 added", "id,date,title\nB3,2023,turtle nest\n")
	a.hides("ids", "nest")

	a.loadAs("parts", 0, "", "date,title\n2024,nest\n")
	a.hideTitled("parts", "nest")
	a.loadAs("parts", 0, "1 added", "date,title\n2023,nest\n", "--append")
	a.hides("parts", "nest")
}
