package sourcetest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
	"tidewater/internal/testing/clustertest"
)

func TestAFirstImportBesideHiddenRecordsMustSayWhoSeesIt(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("nests", 0, "", nestsFrom(7), "--visibility", "own")
	a.loadAs("log", 1, asksWhoSees, nestsFrom(0))
	a.expect(0, "", "delete", "--all")
	for _, source := range []string{"nests", "log"} {
		for _, flag := range []string{"--whole", "--sync", "--append", "--dry-run"} {
			a.loadAs(source, 1, asksWhoSees, nestsFrom(7), flag)
		}
	}
	a.loadAs("cells", 1, asksWhoSees, withWishes+"1,2024,pier,public\n2,2024,den,\n")
	a.holds("", 0)
	a.expect(0, "2 added", "import", "--source", "cells", a.file("cells", withWishes+"1,2024,pier,public\n2,2024,den,own\n"))
	a.expect(0, "", "import", "--source", "log", "--visibility", "public", a.file("log", "id,date,title\na,2024,dock\n"))
	a.expect(0, "1 added", "import", "--source", "log", a.file("log", "id,date,title\na,2024,dock\nb,2024,buoy\n"))
	a.hides("", "den")
}

func (a *archive) post(source, id string, intent sources.Intent) (sources.Imported, error) {
	row := strings.NewReplacer("r#", id, `"Tern"`, `"`+id+`","tidewater:source":"`+source+`"`).Replace(feature)
	return a.node.Import(a.t.Context(), a.Nodes[0].Archive, []byte(row), sources.Access{}, intent)
}

func TestASettingOutlastsItsSourcesRecords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("nests", 0, "", nestsFrom(7), "--visibility", "own")
	a.expect(0, "", "delete", "--all")
	_, err := a.post("nests", "new", sources.Intent{})
	check(t, err)
	a.hides("nests", "new")

	a.expect(0, "", "delete", "--all")
	a.loadAs("nests", 0, "", nestsFrom(7), "--visibility", "public")
	a.expect(0, "", "delete", "--all")
	_, err = a.post("nests", "later", sources.Intent{})
	check(t, err)
	a.hides("nests")
}

func TestAGuardPassesToWhateverTakesItsSourcesRows(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	const head, edited = "date,lat,lon,title\n", "2024,37,-76,nest with eggs\n"
	gauges, others := numbered("202#,38,-75,gauge", 0, 3), numbered("2019,39,-74,other #", 0, 2500)
	for name, c := range map[string]struct {
		stored, file string
		flags        []string
	}{
		"merged":      {"", head + edited + others + gauges, []string{"--replace"}},
		"overwritten": {head + "2018,30,-70,tide\n", head + edited + gauges, []string{"--replace", "--sync", "--whole"}},
		"appended":    {head + "2018,30,-70,tide\n", head + edited + gauges, []string{"--replace", "--append"}},
		"a column":    {"", strings.ReplaceAll(head+edited+gauges, "\n", ",observer\n"), nil},
	} {
		t.Run(name, func(t *testing.T) {
			a := start(t)
			a.loadAs("log", 0, "", head+"2024,37,-76,nest\n"+gauges, "--id-prefix", "")
			a.hideTitled("log", "nest")
			a.expect(0, "", "delete", "nest")
			if c.stored != "" {
				a.loadAs("next", 0, "", c.stored, "--id-prefix", "")
			}
			a.loadAs("next", 0, "Held back", c.file, append(c.flags, "--id-prefix", "", "--visibility", "public")...)
			if out := a.publish("next", "", "--dry-run", "eggs"); !strings.Contains(out, "would publish 1 record") {
				t.Error(out)
			}
		})
	}
}

func TestAHiddenSourcesFileThatIsCopiedOverAnothersIsRefused(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("open", 0, "", "id,date,title\n20,2024,pier\n")
	a.loadAs("nests", 0, "", nestsFrom(7), "--visibility", "own")
	a.loadAs("open", 1, "hidden records of the source", nestsFrom(6), "--id-prefix", "nests", "--replace", "--append")
	a.holds("open", 1)
}

func TestABoatWithANewKeyIsHeldToTheShoresGuard(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	shore := start(t)
	shore.hideTitled(start(t).syncAndForward(shore, "date,title\n2024,nest\n"), "nest")
	source := start(t).syncAndForward(shore, "date,title\n2023,turtle\n")
	shore.hides(source, "turtle")
	shore.publish(source, "Published 1 record")
}

func TestADeletedHiddenRecordWithNoSourceHoldsBackItsRow(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	for _, embargo := range []string{"2999-01-01", "none"} {
		a.loadAs("r", 0, "", nestsFrom(1), "--embargo-until", embargo)
	}
	a.put(numbered(strings.Replace(feature, `"Tern"`, `"Tern","tidewater:visibility":"own"`, 1), 0, 1))
	a.expect(0, "", "delete", "--id", "r0")
	a.loadAs("r", 0, "Held back 1 new row", nestsFrom(0))
	a.hides("r", "nest 0")
}

func TestACommandThatKnowsOfNoGuardsGetsNoRowHeldBack(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	_, err := a.post("log", "first", sources.Intent{})
	check(t, err)
	a.hide("first")
	_, err = a.post("log", "second", sources.Intent{})
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusConflict {
		t.Fatalf("got %v", err)
	}
	a.holds("log", 1)
	if did, err := a.post("log", "second", sources.Intent{KnowsGuards: true}); did.HeldBack != 1 {
		t.Errorf("got %+v, %v", did, err)
	}
}

func TestADeleteThatTheNextReadWouldUndoIsRefused(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := newArchive(t), newSite(t, nestsFrom(0))
	a.set("[[source]]\nname = 'log'\nid_prefix = 'log'\nevery = '1s'\nurl = %q", s.url)
	a.Up()
	a.await(9, "")
	a.put(numbered(feature, 0, 1))
	a.expect(1, `followed source "log"`, "delete", "--id", "log3", "--id", "r0")
	a.holds("", 10)
	a.expect(0, "Deleted 1 record", "delete", "--id", "r0")

	// A read keeps last rows that have gone, and all of an empty source.
	s.serve(strings.TrimSuffix(nestsFrom(0), "8,2024,nest 8\n"))
	a.await(9, "are kept")
	a.expect(1, "would return", "delete", "--id", "log7")
	a.expect(0, "Deleted 1 record", "delete", "--id", "log8")
	s.serve(nestsFrom(9))
	a.await(8, "no rows")
	a.expect(0, "Deleted 8 records", "delete", "--source", "log")
}

func TestARowThatOnlyANoteOf050KnowsToBeHiddenIsRefused(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("log", 0, "", nestsFrom(8))
	key := sha256.Sum256([]byte(a.Nodes[0].Archive + "\x00" + a.node.Token))
	a.file(fmt.Sprintf("tidewater/tidewater-hidden-0-%.8x-1.json", key), fmt.Sprintf(`{"Source":1,"Records":{"%d":{"Visibility":"own"}}}`, xxh3.HashString("log7")))
	a.loadAs("log", 1, `"log7" was hidden`, nestsFrom(6), "--visibility", "public")
	a.loadAs("log", 0, "2 added", withWishes+"6,2024,pier,\n7,2024,nest,own\n", "--append")
	a.hides("log", "nest")
}
