package sourcetest

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/sources"
	"tidewater/internal/testing/clustertest"
)

// hideTitled hides, each by a value of its own, the records of a source whose title begins with a text.
func (a *archive) hideTitled(source, title string) {
	var ids []string
	for id, rec := range a.records(source) {
		if strings.HasPrefix(rec.Get("properties.title").Str, title) {
			ids = append(ids, id)
		}
	}
	for part := range slices.Chunk(ids, 1000) {
		a.restrict(sources.Restriction{Source: source, Visibility: "own", IDs: part})
	}
}

func (a *archive) syncAndForward(shore *archive, log string) (source string) {
	a.loadAs("log", 0, "", log, "--sync", "--delete-many")
	return a.forward(shore, 0, "")
}

func TestAnotherTableIsNoRenamedColumn(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	tests := map[string]func(*archive){}
	for name, row := range map[string]string{"unlike": "#,2019,12,44,tow #,0", "as old": "#,2024,12,44,tow #,0", "as near": "#,2019,37.50,-76.0,cast #,0"} {
		tests[name] = func(a *archive) {
			a.loadAs(name, 0, "", "id,date,lat,lon,title,fault\n"+numbered("#,2024,37.50,-76.0,cast #,0", 0, 9))
			a.loadAs(name, 1, "another table", "id,date,lat,lon,title,turtles\n"+numbered(row, 1, 9), "--sync")
			a.loadAs(name, 0, "8 replaced", "id,date,lat,lon,title,flag\n"+numbered("#,2024,37.50,-76.0,cast #,0", 1, 9), "--sync")
		}
	}
	onOneNode(t, tests)
}

func TestEveryWishInARefusedFileIsObeyed(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	const head = "id,date,lat,lon,title,battery,tidewater:visibility\n"
	for _, flag := range []string{"sync", "append"} {
		t.Run(flag, func(t *testing.T) {
			a := start(t)
			a.loadAs(flag, 0, "", head+numbered("#,2024,37.#1,-76,turtle #,9#,", 0, 10))
			const row = "#,2025,37.#2,-76,withheld,8#,"
			a.loadAs(flag, 1, "Hid 2 records", head+numbered(row+"own", 0, 2)+numbered(row, 2, 4), "--"+flag)
			a.hides(flag, "turtle 0", "turtle 1")
		})
	}
}

func TestABoatsCorrectedRowsAreHiddenOnShore(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	const log = "date,title,notes,remarks,tags\n2024,nest,turtel eggs behind the dune,marked with two stakes and some tape,sand;beech\n"
	shore.hideTitled(boat.syncAndForward(shore, log), "nest")
	boat.loadAs("log", 0, "1 added", strings.Replace(log, "turtel", "turtle", 1), "--append")
	shore.hides(boat.forward(shore, 0, ""), "nest", "nest")
	boat.loadAs("log", 0, "1 added", strings.Replace(log, "beech", "beach", 1), "--append")
	shore.hides(boat.forward(shore, 0, ""), "nest", "nest", "nest")
}

func TestACorrectionOfManyHiddenRecordsPublishesNone(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	const nests = 1200
	log := "date,lat,lon,title\n" + numbered("2024-06-01,37.#1,-76,nest #", 0, nests) + numbered("2024-06-01,38.#1,-76,buoy #", 0, 9)
	shore.hideTitled(boat.syncAndForward(shore, log), "nest")
	source := boat.syncAndForward(shore, strings.ReplaceAll(log, "06-01", "06-02"))
	shore.publish(source, "Published 9 records", "buoy")
	if hidden := shore.hidden(source); len(hidden) != nests || hidden[0] != "nest 0" {
		t.Errorf("%d records are hidden, and not the %d nests", len(hidden), nests)
	}
}

func TestABoatsSourceKeepsItsSettingWhenTheShoreEmptiesIt(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	voyage := func(n int) string {
		shore.run("delete", "--all")
		shore.holds("", 0)
		boat.put(numbered(feature, n, n+1))
		return boat.forward(shore, 0, "")
	}
	source := voyage(0)
	shore.restrict(sources.Restriction{Source: source, Visibility: "own"})
	shore.hides(voyage(1), "Tern")
	shore.load(0, "", "--source", source, "--visibility", "public", shore.file("row", numbered(feature, 1, 2)))
	shore.hides(voyage(2))
	shore.expect(0, "", "delete", "--all")
	shore.restrict(sources.Restriction{Source: source, Embargo: "2090-01-01"})
	shore.hides(voyage(3), "Tern")
}

// This is expected to fail. It ends in an error once its bug no longer shows.
func TestKnownStrayRowThatHidesItsNamesake(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("survey", 0, "", withWishes+numbered("#,2024,cast #,", 0, 9))
	a.loadAs("survey", 1, "", withWishes+"1,2025,nest,own\n", "--append")
	a.hides("survey", "cast 1")
}
