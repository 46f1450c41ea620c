package sourcetest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

var placed = strings.Replace(feature, "null", `{"type":"Point","coordinates":[76.5,37.5]}`, 1)

func TestAnAreaInAnotherDatumIsRefused(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	berth := func(code string) string {
		return `{"type":"FeatureCollection","crs":{"type":"name","properties":{"name":"urn:ogc:def:crs:EPSG::` + code + `"}},"features":[` +
			`{"type":"Feature","properties":{"name":"Berth"},"geometry":{"type":"Polygon","coordinates":[[[76,37],[77,37],[77,38],[76,38],[76,37]]]}}]}`
	}
	a, tokyo := newArchive(t), filepath.Join(t.TempDir(), "tokyo.geojson")
	check(t, os.WriteFile(tokyo, []byte("\ufeff"+berth("4301")), 0o600))
	settings := filepath.Join(a.Folder(0), "tidewater.toml")
	text, err := os.ReadFile(settings)
	check(t, err)
	check(t, os.WriteFile(settings, []byte(strings.Replace(string(text), `places = ""`, `places = "`+tokyo+`"`, 1)), 0o600))
	a.Up()
	a.put(numbered(placed, 0, 1))
	a.expect(1, "4301", "delete", "--area", tokyo)
	if _, err := a.node.Places(t.Context()); err == nil || !strings.Contains(err.Error(), "4301") {
		t.Errorf("the node's places give %v", err)
	}
	a.expect(0, "1 record", "delete", "--area", a.file("wgs84.geojson", berth("4326")))
}

func TestAPointThatIsMovedInAnExportLeavesItsBox(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.put(numbered(placed, 0, 1))
	served, err := a.node.Get(t.Context(), a.Nodes[0].Archive, "r0")
	check(t, err)
	a.load(0, "1 replaced", "--replace", a.file("mended.json", strings.Replace(string(served), `"coordinates":[76.5`, `"coordinates":[-76.5`, 1)))
	served, err = a.node.Get(t.Context(), a.Nodes[0].Archive, "r0")
	if !strings.Contains(string(served), `"bbox":[-76.5`) {
		t.Errorf("it is served as %s: %v", served, err)
	}
}

// exportedLine stores a line with some members, and returns it as it is served.
func (a *archive) exportedLine(members string) string {
	a.put(strings.Replace(numbered(feature, 0, 1), "null", `{"type":"LineString","coordinates":[[1,2],[3,4]]}`+members, 1))
	served, err := a.node.Get(a.t.Context(), a.Nodes[0].Archive, "r0")
	check(a.t, err)
	return string(served)
}

func (a *archive) loadsWithBox(text, says, want string) {
	a.t.Helper()
	a.load(0, says, "--source", "log", "--replace", a.file("line.json", text))
	if box := a.records("")["r0"].Get("bbox").Raw; box != want {
		a.t.Errorf("its box is %s, not %s", box, want)
	}
}

func TestALineThatIsMovedInAnExportLeavesItsBox(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	moved := strings.Replace(a.exportedLine(""), "[3,4]]", "[3.001,4]]", 1)
	a.loadsWithBox(moved, "1 replaced", "[1,2,3.001,4]")
	a.loadsWithBox(moved, "1 unchanged", "[1,2,3.001,4]")
	a.loadsWithBox(a.exportedLine(`,"bbox":[1,2,2.9,4]`), "1 unchanged", "[1,2,2.9,4]")
}

// This is expected to fail. It ends in an error once its bug no longer shows.
func TestKnownLineThatKeepsItsBoxThoughItIsMovedInAnExport(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	moved := strings.Replace(a.exportedLine(""), "[[1,2],[3,4]]", "[[5,6],[7,8]]", 1)
	a.expect(0, "", "delete", "--id", "r0")
	a.loadsWithBox(moved, "1 added", "[1,2,3,4]")
}

func TestACSVExportKeepsTextAndBooleansApart(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.put(strings.Replace(numbered(feature, 0, 1), `"Tern"`, `"Tern","checked":"true","ringed":true`, 1))
	a.expect(0, "", "export", "-o", "all.csv")
	saved, err := os.ReadFile(filepath.Join(a.dir, "all.csv"))
	check(t, err)
	allQuoted := strings.NewReplacer("\ufeffid,", `"id",`, ",true", `,"true"`).Replace(string(saved)) // as another program may save it
	for text, want := range map[string]string{string(saved): `["true",true]`, allQuoted: `[true,true]`} {
		a.load(0, "", "--source", "log", "--replace", a.file("all.csv", text))
		if got := a.records("log")["r0"].Get("properties.[checked,ringed]").Raw; got != want {
			t.Errorf("they came back as %s from\n%s", got, text)
		}
	}
}
