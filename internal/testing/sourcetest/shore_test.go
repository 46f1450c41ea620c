package sourcetest

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/model/sources"
	"tidewater/internal/testing/clustertest"
)

func (a *archive) restrict(r sources.Restriction) {
	for more := true; more; {
		reply, err := a.node.Restrict(a.t.Context(), a.Nodes[0].Archive, r)
		check(a.t, err)
		more = reply.More
	}
}

func TestASettingOnShoreCostsAnInterruptedBatchNothing(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	boat.put(numbered(feature, 0, 5))
	source := boat.forward(shore, 0, "")
	boat.put(strings.ReplaceAll(numbered(feature, 1, 5), "Tern", "Gull"))
	boat.hide("r4")
	boat.expect(0, "", "delete", "--id", "r0")
	boat.forward(shore.behind(func(body string) bool { return !strings.Contains(body, "Gull") }), 1, "", "--retry-for", "0")
	shore.patch("r2", `"title":"before"`)
	shore.restrict(sources.Restriction{Source: source, Visibility: "members"})
	shore.patch("r3", `"title":"between"`)
	shore.restrict(sources.Restriction{Source: source, Embargo: "2090-01-01"})
	shore.patch("r4", `"title":"after"`)
	boat.forward(shore, 0, "")
	shore.hides(source, "Gull", "after", "before", "between")
	if got := shore.records(source)["r4"]; got.Get("properties.tidewater:visibility").Str != "own" {
		t.Errorf("the boat has hidden %s", got)
	}
}

func TestHidingOrPublishingARecordOnShoreCostsAnInterruptedBatchNothing(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	boat.put(numbered(feature, 0, 8))
	source := boat.forward(shore, 0, "")
	shore.hide("r1")
	boat.put(strings.ReplaceAll(numbered(feature, 0, 8), "Tern", "Gull"))
	boat.forward(shore.behind(func(body string) bool { return !strings.Contains(body, "Gull") }), 1, "", "--retry-for", "0")
	hiddenCopy := func(id string) string {
		return strings.Replace(shore.records(source)[id].Raw, `"Tern"`, `"Tern","tidewater:visibility":"own"`, 1)
	}
	shore.hide("r0")
	shore.hide("r0")
	shore.patch("r1", `"tidewater:visibility":null`)
	shore.restrict(sources.Restriction{Source: source, Visibility: "own", IDs: []string{"r2"}})
	shore.put(hiddenCopy("r3"))
	shore.load(0, "1 replaced", "--append", "--source", source, shore.file("row", hiddenCopy("r4")))
	shore.patch("r5", `"title":"before"`)
	shore.hide("r5")
	shore.patch("r6", `"title":"with","tidewater:visibility":"own"`)
	shore.hide("r7")
	shore.put(strings.Replace(shore.records(source)["r7"].Raw, "Tern", "after", 1))
	boat.forward(shore, 0, "5 records")
	shore.hides(source, "Gull", "Gull", "Gull", "Gull", "after", "before", "with")
	if got := shore.records(source)["r1"]; got.Get("properties.title").Str != "Gull" {
		t.Errorf("the published record is %s", got)
	}
}

func TestTheShoresSettingOutlastsABoatsRecords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	voyage := func(n int) string {
		boat.run("delete", "--all")
		boat.forward(shore, 0, "")
		boat.put(numbered(feature, n, n+1))
		return boat.forward(shore, 0, "")
	}
	source := voyage(0)
	shore.restrict(sources.Restriction{Source: source, Embargo: "2090-01-01"})
	shore.hides(voyage(1), "Tern")
	shore.load(0, "", "--source", source, "--embargo-until", "none", shore.file("row", numbered(feature, 1, 2)))
	shore.hides(voyage(2))
}

func TestABoatsEditPublishesNothingThatTheShoreHides(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	sync := func(nest string, from, to int) (source string) {
		boat.loadAs("log", 0, "", "date,lat,lon,title\n"+nest+"\n"+numbered("2024-06-02,37,-76,buoy #", from, to), "--sync", "--delete-many")
		return boat.forward(shore, 0, "")
	}
	source := sync("2024-06-01,37.12,-76.43,turtel", 0, 1500)
	for id, rec := range shore.records(source) {
		if rec.Get("properties.title").Str == "turtel" {
			shore.hide(id)
		}
	}
	// The delete comes a page before the write.
	boat.expect(0, "", "delete", "turtel")
	shore.hides(sync("2024-05-01,37.12,-76.43,turtel", 1500, 1502), "buoy 1500", "buoy 1501", "turtel")

	// The write comes a run before the delete.
	boat.loadAs("log", 0, "", "date,lat,lon,title\n2024-05-01,37.12,-76.43,turtle\n2024-05-01,38,-75,pier\n", "--append")
	shore.publish(boat.forward(shore, 0, "Held back 2 new rows"), "Published 3 records", "buoy OR pier")
	shore.hides(source, "turtel", "turtle")
}

func TestABoatKeepsNoDeleteOfANamesakesRecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	one, two, shore := start(t), start(t), start(t)
	one.put(numbered(feature, 0, 1))
	one.forward(shore, 0, "")
	two.put(strings.ReplaceAll(numbered(feature, 0, 1), "Tern", "Gull"))
	two.forward(shore, 1, "was not taken")
	two.expect(0, "", "delete", "--all")
	two.forward(shore, 1, "")
	shore.load(0, "", "--replace", "--source", two.forward(shore, 0, ""), shore.file("row", numbered(feature, 0, 1)))
	two.forward(shore, 0, "")
	shore.holds("", 1)
}

// copyOfADeletedRecord returns a boat that has loaded a copy of five records, of which their shore has since deleted r1.
func copyOfADeletedRecord(t *testing.T) (boat, shore *archive) {
	boat, shore = start(t), startMembers(t, 2)[1]
	shore.put(numbered(feature, 0, 5))
	chart := filepath.Join(boat.dir, "chart.ndjson")
	shore.expect(0, "", "export", "--archive", "a0001", "-o", chart)
	boat.load(0, "5 added", "--source", "chart", chart)
	shore.expect(0, "", "delete", "--id", "r1")
	return boat, shore
}

// forwardWithNotes is a forward that has the state folder of the archive's imports.
func (a *archive) forwardWithNotes(shore *archive, code int, says string, flags ...string) {
	a.t.Helper()
	got, out := a.runPlain(append([]string{"forward", "--dir", a.Folder(0), "--to", shore.node.URL, "--token", shore.node.Token}, flags...)...)
	if got != code || !strings.Contains(out, says) {
		a.t.Fatalf("want %q and exit code %d, got %d:\n%s", says, code, got, out)
	}
}

func TestABoatsCopyBringsBackNothingThatTheShoreHasDeleted(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := copyOfADeletedRecord(t)
	boat.load(0, "1 added", "--source", "chart", "--append", boat.file("own", numbered(feature, 5, 6)))
	boat.forwardWithNotes(shore, 1, "Forwarded 1 record ")
	boat.patch("r1", `"title":"Gull"`)
	for range 2 {
		boat.forwardWithNotes(shore, 1, `"r1" was not taken: it is a copy`)
	}
	if back, _ := shore.node.Get(t.Context(), "a0001", "r1"); back != nil {
		t.Errorf("the deleted record is back: %s", back)
	}
	boat.forwardWithNotes(shore, 0, "Forwarded 2 records", "--from", "start")
}
