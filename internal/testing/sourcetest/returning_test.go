package sourcetest

import (
	"regexp"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestAHiddenRecordWhoseRowWasMissingComesBackHidden(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	log := func(first int) string { return "id,date,title\n" + numbered("#,2024,nest #", first, 9) }
	boat.syncAndForward(shore, log(0))
	boat.hide("log0")
	shore.hide("log1")
	boat.syncAndForward(shore, log(3))
	shore.hides(boat.syncAndForward(shore, log(0)), "nest 0", "nest 1", "nest 2")
	boat.hides("log", "nest 0", "nest 1", "nest 2")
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
	if clustertest.RanVirtually(t) {
		return
	}
	undoOfAHiding(t, "2024,37.12,-76,secret,own").hides("log", "buoy", "nest", "secret")
}

func TestAnUndoPublishesNoRowThatWasRewrittenAndHidden(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	undoOfAHiding(t, "2024,37,-76,secret,own").hides("log", "buoy", "nest", "secret")
}

func nestsFrom(first int) string { return "id,date,title\n" + numbered("#,2024,nest #", first, 9) }

// returnUnderEmbargo has a row go and return under a boat's embargo, which is then lifted. The shore hides some records first.
func returnUnderEmbargo(t *testing.T, hidden ...string) (shore *archive) {
	boat, shore := start(t), start(t)
	boat.loadAs("log", 0, "", nestsFrom(0), "--embargo-until", "2999-01-01")
	boat.forward(shore, 0, "")
	for _, id := range hidden {
		shore.hide(id)
	}
	boat.syncAndForward(shore, nestsFrom(1))
	boat.syncAndForward(shore, nestsFrom(0))
	boat.loadAs("log", 0, "", nestsFrom(0), "--embargo-until", "none")
	boat.forward(shore, 0, "")
	return shore
}

func TestAShoresHidingOutlastsTheEmbargoThatItsRowReturnedUnder(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	returnUnderEmbargo(t, "log0").hides("", "nest 0")
}

func TestARecordThatWasPublicAtItsLastDeleteComesBackPublic(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("log", 0, "", nestsFrom(0))
	a.publish("log", "not held back", "--new-rows", "public")
	for _, visibility := range []string{"own", "public"} {
		a.patch("log0", `"tidewater:visibility":"`+visibility+`"`)
		a.loadAs("log", 0, "1 deleted", nestsFrom(1), "--sync")
		a.loadAs("log", 0, "1 added", nestsFrom(0), "--sync")
		if visibility == "own" {
			a.hides("log", "nest 0")
		}
	}
	a.hides("log")
}

func TestABoatsEmbargoDoesNotBecomeAShoresHiding(t *testing.T) {
	t.Parallel()
	returnUnderEmbargo(t).hides("")
}

// This is expected to fail. It ends in an error once its bug no longer shows.
func TestKnownUndoThatMakesASettingARecordsOwn(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	undoOfATakeOver(t, func(*archive) {}).hides("log", "nest 0")
}

// undoOfATakeOver has a source take a record from one under embargo, and undo that twice. Then the embargo is lifted.
func undoOfATakeOver(t *testing.T, beforeUndo func(*archive)) *archive {
	a := start(t)
	a.loadAs("log", 0, "", nestsFrom(0), "--embargo-until", "2999-01-01")
	out := a.loadAs("other", 0, "1 replaced", "id,date,title\n0,2024,tow\n", "--sync", "--replace", "--id-prefix", "log")
	beforeUndo(a)
	a.load(0, "1 replaced", "--source", "other", savedCopy(out))
	a.load(0, "1 unchanged", "--source", "other", savedCopy(out))
	a.loadAs("log", 0, "", nestsFrom(0), "--embargo-until", "none")
	return a
}

func TestAnUndoKeepsAHidingThatEqualsItsOwnersSetting(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	undoOfATakeOver(t, func(a *archive) { a.patch("log0", `"tidewater:embargo_until":"2999-01-01"`) }).hides("log", "nest 0")
}

func TestABoatsOwnDeleteDoesNotPassForTheShores(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), startMembers(t, 2)[1]
	boat.syncAndForward(shore, nestsFrom(0))
	export := boat.dir + "/export.ndjson"
	shore.expect(0, "", "export", "--archive", "a0001", "-o", export)
	boat.load(0, "", "--source", "log", export)
	deleteAndRestore := func() {
		boat.expect(0, "", "delete", "--id", "log0")
		boat.forwardWithNotes(shore, 0, "")
		boat.load(0, "1 added", "--source", "log", export)
	}
	deleteAndRestore()
	boat.forwardWithNotes(shore, 0, "Forwarded 1 record")

	shore.expect(0, "", "delete", "--id", "log0")
	deleteAndRestore()
	boat.forwardWithNotes(shore, 1, "it is a copy")
}

const sightings, ploverAndPier = "date,lat,lon,title,tidewater:visibility\n", "2024,37,-76,plover,own\n2023,38,-75,pier,\n"

func TestANeighbourOfAHiddenRowThatAnUndoBringsBackCanBePublished(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("log", 0, "", sightings+"2024,37,-76,gull,\n"+ploverAndPier)
	a.load(0, "1 added", "--source", "log", savedCopy(a.loadAs("log", 0, "1 deleted", sightings+ploverAndPier, "--sync")))
	a.publish("log", "Published 1 record")
	a.hides("log", "plover")
}

func TestAnUndoPublishesNoRowWhoseHidingTookTwoSyncs(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	const pier, edited = "2022,39,-75,dock,\n", "2024,37,-76,secret,own\n"
	a.loadAs("log", 0, "", sightings+"2024,37,-76,nest,\n"+ploverAndPier+pier)
	a.loadAs("log", 1, "kept 1 record", sightings+edited+"never,,,bad row,\n"+ploverAndPier+pier, "--sync")
	a.load(0, "1 added", "--source", "log", savedCopy(a.loadAs("log", 0, "1 deleted", sightings+edited+ploverAndPier+pier, "--sync")))
	a.hides("log", "nest", "plover", "secret")
}

func TestARecordThatWasPublicAtItsLastDeleteIsPublicInAnotherSource(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	for _, visibility := range []string{"own", "public"} {
		a.loadAs("log", 0, "", nestsFrom(0), "--visibility", visibility)
		a.loadAs("log", 0, "1 deleted", nestsFrom(1), "--sync")
	}
	a.loadAs("done", 0, "1 added", "id,date,title\n0,2024,nest 0\n", "--id-prefix", "log")
	a.hides("done")
}
