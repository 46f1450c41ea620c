package findtest

import (
	"net/http"
	"path/filepath"
	"testing"

	"tidewater/internal/testing/clustertest"
)

const zones = `{"type":"FeatureCollection","features":[
{"type":"Feature","properties":{"name":"Bahía Norte"},"geometry":{"type":"Polygon","coordinates":[[[0,0],[2,0],[2,2],[0,0]]]}},
{"type":"Feature","properties":{"name":"Isles"},"geometry":{"type":"Point","coordinates":[50,50]}},
{"type":"Feature","properties":{"name":"Isles"},"geometry":{"type":"Point","coordinates":[1.5,1]}},
{"type":"Feature","properties":{"name":"Off the map"},"geometry":{"type":"Point","coordinates":[500,1]}}]}`

func TestARowWithNoPositionGetsTheFootprintOfItsPlace(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	n, dir := clustertest.Start(t, 1).Nodes[0], t.TempDir()
	log := writeFile(t, filepath.Join(dir, "log.csv"), "id,date,zone,lon,lat\n"+
		"a,2020-01-01,BAHIA NORTE,,\nb,2020-01-01,isles,,\nc,2020-01-01,Isles,9,9\nd,2020-01-01,Atlantis,,\ne,2020-01-01,,,\nf,2020-01-01,Off the map,,\n")
	places := writeFile(t, filepath.Join(dir, "zones.geojson"), zones)
	wantText(t, importAt(t, n, 1, "--place-column", "Zone", "--places", places, log),
		"5 added", "2 given the footprint", "2 without a position", `1 of those in a place that --places lacks, such as "Atlantis"`, "line 7 (f)")
	page := get(t, n.URL+"/search?bbox=1,0,3,3&unplaced=true", "")
	wantText(t, page.Get("[features.#.id,numberUnplaced]").Raw+page.Raw, `[["a","b"],2]`, `"tidewater:placed_by":"zone"`)
	wantText(t, importAt(t, n, 1, "--place-column", "bay", "--places", places, log), `no column "bay"`)
	wantText(t, importAt(t, n, 1, "--place-column", "zone", "--places", log, log), "not valid GeoJSON")
}

func TestASearchCountsTheMatchesThatHaveNoFootprint(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 7)
	at := func(point string) []byte {
		return []byte(`{"type":"Feature","id":"p","geometry":{"type":"Point","coordinates":[` + point + `]},"properties":{"datetime":"2020-01-01T00:00:00Z","title":"flood"}}`)
	}
	here, far, vague := c.Nodes[1], c.Nodes[2], c.Nodes[3]
	clustertest.Write(t, here, append(titled("", "flood one"), at("1,1")...))
	clustertest.Write(t, far, at("50,50"))
	clustertest.Write(t, vague, append(titled("", "flood two", "flood three", "drought"), titled(clustertest.ForMembers, "flood four")...))
	c.Settle()
	search := c.Nodes[0].URL + "/search?q=flood&bbox=0,0,2,2&count=true"
	want := func(params, token, want string) {
		t.Helper()
		page := get(t, search+params, token)
		if got := page.Get("[numberMatched,numberUnplaced,coverage.status,coverage.eligible,coverage.answered,coverage.eligible_archives]").Raw; got != want {
			t.Errorf("%s gives %s; want %s", params, page.Raw, want)
		}
	}
	want("", "", `[1,"complete",1,1]`)
	want("&unplaced=true&explain=true", "", `[1,3,"complete",2,2,["a0001","a0003"]]`)
	want("&unplaced=true", c.Nodes[0].Token, `[1,4,"complete",2,2]`)
	want("&unplaced=true&datetime=2021-01-01T00:00:00Z/..", "", `[0,0,"complete",0,0]`)
	wantText(t, clustertest.MustRun(t, "search", "--url", c.Nodes[0].URL, "flood", "--bbox=0,0,2,2"), "Complete: 7 members, 1 eligible", "the other conditions: 3.")
	listed := get(t, c.Nodes[0].URL+"/search?q=flood&filter=geometry+IS+NULL", "")
	wantText(t, listed.Get("[numberReturned,coverage.eligible]").Raw, "[3,2]")
	for _, path := range []string{"/aggregate?aggregations=total_count&", "/changes?"} {
		call(t, http.StatusBadRequest, http.MethodGet, here.URL+path+"unplaced=true", "", "")
	}

	c.Stop(3)
	wantText(t, call(t, http.StatusServiceUnavailable, http.MethodGet, search+"&unplaced=true", "", ""), `"archive":"a0003"`, `"refused"`)
	want("&unplaced=true&min_coverage=0", "", `[1,1,"partial",2,1]`)
	wantText(t, clustertest.MustRun(t, "search", "--url", c.Nodes[0].URL, "flood", "--bbox=0,0,2,2"), "Complete", "at least 1.")
	wantText(t, clustertest.MustRun(t, "search", "--url", c.Nodes[0].URL, "drought", "--bbox=0,0,2,2"), "Complete", "the other conditions: not known")
}
