package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestAPartReplacesNoOtherPartsRecords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	january, february := a.file("1", "id,date\n"+numbered("#,2024-01-01", 0, 5)), a.file("2", "id,date\n"+numbered("#,2024-02-01", 3, 8))
	a.load(1, "line 3 (4): it would change a record of this source", "--bulk", "--source", "log", "--append", january, february)
	a.load(0, "5 unchanged", "--source", "log", "--append", january)
	a.load(0, "", "--source", "log", "--append", "--visibility", "own", january)
	a.load(0, "5 replaced", "--source", "log", "--append", "--visibility", "public", january)
	a.load(0, "0 added", "--source", "log", "--append", "--replace", february)
	a.load(0, "5 unchanged", "--source", "log", "--append", february)

	a.load(0, "1 added", "--source", "yearly", "--append", "--undated", "2022", a.file("list", "name,state\nNorth buoy,sound\n"))
	a.load(1, "--id-prefix", "--source", "yearly", "--append", "--undated", "2023", "list")
}

func TestAPartIsNotSwallowedByEqualRowsOfAnother(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	const header, fish = "date,length\n", "2024-06-03,#"
	haul := header + numbered(fish, 0, 5) + numbered(fish, 0, 2)
	part := func(code int, says, name, text string, flags ...string) {
		t.Helper()
		a.load(code, says, append(flags, "--source", "haul", "--append", a.file(name, text))...)
	}
	part(0, "7 added", "first", haul)
	for range 2 { // the first run must not convince the second
		part(1, "7 rows have no id", "second", haul)
		part(1, "1 rows have no id", "third", header+numbered(fish, 4, 9))
		part(1, "2 rows have no id", "first", header+strings.Repeat("2024-06-03,1\n", 3))
	}
	part(0, "7 added", "second", haul, "--id-prefix", "2-")
	part(0, "7 unchanged", "first", haul)
	part(0, "1 added", "first", haul+"2024-06-03,1\n")
	part(0, "5 added", "rolling", header+numbered(fish, 10, 15))
	part(0, "2 added", "rolling", header+numbered(fish, 12, 17))
	a.holds("haul", 22)
}

func TestRowsThatMoveToAnotherFileKeepARecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	split := func(at int) {
		a.file("closed", "id,date\n"+numbered("r#,2024", 10, at))
		a.file("open", "id,date\n"+numbered("r#,2024", at, 50))
	}
	split(20)
	a.load(0, "", "--bulk", "--sync", "closed", "open")
	split(23)
	a.load(1, "line 12 (r20): an equal record is left with another source", "--sync", "closed")
	a.load(0, "", "--bulk", "--sync", "closed", "open")
	a.holds("", 40)
}

func TestAnotherTableReplacesNothingAndEditsAreSaved(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	const header, row = "id,date,lat,lon,vessel,caller\n", "#,2019-05-01,37.1,-76.3,Skiff #,Ada"
	log := header + numbered(row, 0, 20)
	a.load(0, "20 added", "--source", "log", a.file("log", log))
	for _, rows := range []int{19, 20, 30} {
		a.file("wrong", "id,date,invoice\n"+numbered("#,2024-02-01,F#", 0, rows))
		a.load(1, "another table", "--source", "log", "--sync", "wrong")
		a.load(1, "another table", "--source", "log", "wrong")
	}
	said := strings.Fields(a.load(0, "4 replaced, 15 unchanged, 1 deleted", "--source", "log", "--sync", a.file("next", header+numbered(row+"m", 1, 5)+numbered(row, 5, 20))))
	a.load(0, "1 added, 4 replaced", "--source", "log", said[len(said)-1])
	a.load(0, "20 unchanged", "--source", "log", "log")
	a.load(0, "20 replaced", "--source", "log", "--sync", a.file("next", strings.NewReplacer(",caller", "", ",Ada", "").Replace(log)))
	a.load(0, "20 replaced", "--source", "log", "--append", "--replace", "wrong")
}

func TestABadRowThatHasGainedAnIDKeepsItsRecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	rest := numbered("#,2021,41,3", 0, 20)
	a.load(0, "21 added", "--sync", a.file("log", "id,date,lat,lon\n,2021,41.5,3\n"+rest))
	a.load(1, "derived id", "--sync", a.file("log", "id,date,lat,lon\n21,2021,415,3\n"+rest))
	a.holds("", 21)
}

func TestARowWhoseIDHasChangedIsNotStoredTwice(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	events := "id,occurrenceID,date,notes\n" + numbered("ev#,occ#,2021,seen #", 0, 9)
	for name, texts := range map[string][2]string{
		"a repeat goes":   {events + "ev7,occ9,2021,again\n", events},
		"id is added":     {"sample_id,date,notes\n" + numbered("S#,2021,seen #", 0, 9), "id,sample_id,date,notes\n" + numbered("#,S#,2021,edited #", 0, 9)},
		"id is dropped":   {"id,sample_id,date,notes\n" + numbered("#,S#,2021,seen #", 0, 9), "sample_id,date,notes\n" + numbered("S#,2021,seen #", 0, 9)},
		"ids are counted": {"id,date,notes\n" + numbered("#,2021,seen #", 0, 9), "id,date,notes\n" + numbered("10#,2021,seen #", 0, 9)},
		"a time of day":   {"id,date\n1:30,2024\n", "id,date\n01:30:00,2024\n"},
		"a share":         {"id,date\n5%,2024\n", "id,date\n0.05,2024\n"},
	} {
		a.load(0, "", "--source", name, "--id-prefix", name, a.file("log", texts[0]))
		a.load(1, "is new, and may be the record", "--source", name, "--id-prefix", name, a.file("log", texts[1]))
	}
}

func TestAColumnOfNullsIsStillThere(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	const row = `{"type":"Feature","id":"r#","geometry":{"type":"Point","coordinates":[1,2]},"properties":{"date":"2024","kind":"spill","caller":"Ada"}}`
	a.load(0, "20 added", "--sync", a.file("log", numbered(row, 0, 20)))
	a.load(0, "19 replaced, 0 unchanged, 1 deleted", "--sync", a.file("log", numbered(strings.NewReplacer(`"Ada"`, "null", `{"type":"Point","coordinates":[1,2]}`, "null").Replace(row), 1, 20)))
}

func collection(members, features string) string {
	return `{"type":"FeatureCollection",` + members + `"features":[` + strings.Join(strings.Fields(features), ",") + "]}\n"
}

func TestACollectionWithAStrangeMemberDoesNotShowItsEnd(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.load(0, "20 added", "--sync", a.file("page", collection("", numbered(feature, 0, 20))))
	for _, member := range []string{`"weiter":"r19",`, `"resume_from":"r19",`, `"meta":{"bookmark":19},`, `"count":19,"scroll":{"at":"x"},`} {
		a.load(1, "may lead to another page", "--sync", a.file("page", collection(member, numbered(feature, 0, 19))))
	}
	a.load(1, "has an error", "--sync", a.file("page", collection(`"error":"timed out",`, numbered(feature, 1, 20))))
	a.load(0, "1 deleted", "--sync", a.file("page", collection(`"maker":"Ada",`, numbered(feature, 1, 20))))
	a.load(0, "3 deleted", "--sync", a.file("page", collection(`"name":"log","resume_from":null,`, numbered(feature, 1, 17))))
}
