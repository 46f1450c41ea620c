package sourcetest

import (
	"regexp"
	"testing"
)

func TestAHiddenRecordWhoseRowWasMissingComesBackHidden(t *testing.T) {
	t.Parallel()
	boat, shore := start(t), start(t)
	log := func(first int) string { return "id,date,title\n" + numbered("#,2024,nest #", first, 9) }
	boat.syncAndForward(shore, log(0))
	boat.hide("log0")
	shore.hide("log1")
	boat.syncAndForward(shore, log(3))
	shore.hides(boat.syncAndForward(shore, log(0)), "nest 0", "nest 1")
	boat.hides("log", "nest 0")
}

// undoOfAHiding returns an archive that has undone a sync which gave the row of a nest with no id another text.
func undoOfAHiding(t *testing.T, edited string) *archive {
	a := start(t)
	const head, rest = "date,lat,lon,title,tidewater:visibility\n", "2023,38,-75,pier,\n2022,39,-75,dock,\n"
	a.loadAs("log", 0, "", head+"2024,37.12,-76,nest,\n2024,36,-75,buoy,\n"+rest)
	out := a.loadAs("log", 0, "2 deleted", head+edited+"\n"+rest, "--sync")
	a.load(0, "2 added", "--source", "log", regexp.MustCompile(`/\S+\.ndjson`).FindString(out))
	return a
}

func TestAnUndoPublishesNoRowThatWasEditedAndHidden(t *testing.T) {
	t.Parallel()
	undoOfAHiding(t, "2024,37.12,-76,secret,own").hides("log", "nest", "secret")
}

// This is expected to fail. It ends in an error once its bug no longer shows.
func TestKnownUndoThatPublishesARewrittenRow(t *testing.T) {
	t.Parallel()
	undoOfAHiding(t, "2024,37,-76,secret,own").hides("log", "secret")
}
