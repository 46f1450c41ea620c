package hiddentest

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// shows checks the titles of the records of a source that a reader with no token finds.
func (n node) shows(source string, want ...string) {
	n.t.Helper()
	var titles []string
	clustertest.Eventually(n.t, "a search is complete", func() bool {
		found := n.sees(n, "")
		for properties := range maps.Values(found) {
			if properties.Get("tidewater:source").Str == source {
				titles = append(titles, properties.Get("title").Str)
			}
		}
		return found != nil
	})
	if slices.Sort(titles); !slices.Equal(titles, want) {
		n.t.Fatalf("anyone finds %q, not %q", titles, want)
	}
}

func TestAWishToHideIsObeyedOrRefused(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	for name, test := range map[string]func(node){
		"names": misnamed, "rows that are bad or gone": badOrGone, "edited rows": edited, "respelled ids": respelled, "a restored source": restored,
	} {
		t.Run(name, func(t *testing.T) { test(nodeOf(t, clustertest.Start(t, 1), 0)) })
	}
}

const place = "2024-05-01,37,-76"

func misnamed(n node) {
	for _, column := range [][2]string{
		{"Tidewater:Visibility", "own"}, {"tidewater_visibility", "members"}, {"tidewater:visiblity", "own"}, {"tidwater:visibility", "own"},
		{"tidewater:embargo", "2090-01-01"}, {"properties.tidewater:embargo_until", "2090-01-01"}, {"tidewater:visibility,tidewater:visibility", ",own"},
	} {
		n.load(1, "hides nothing", "--source", "names", "--time", "date", n.file("t.csv", fmt.Sprintf("id,date,lat,lon,%s\nm1,%s,%s\n", column[0], place, column[1])))
	}
	const start = `{"type":"Feature","id":"m2","geometry":null,"properties":{"datetime":"2024-05-01T00:00:00Z"`
	const beside = start + `},"tidewater:visibility":"own"}`
	const collection = `{"type":"FeatureCollection","tidewater:visibility":"own","features":[` + start + `}}]}`
	for _, feature := range []string{
		beside, start + `,"tidewater:visibility":"own","tidewater:visibility":null}}`, start + `,"properties":{"tidewater:visibility":"own"}}}`,
		collection,
	} {
		n.write(http.StatusBadRequest, http.MethodPost, "/items", feature)
	}
	n.load(1, "hides nothing", "--source", "names", n.file("t.json", collection))
	n.load(0, "1 added", "--source", "names", n.file("t.ndjson", beside))
	n.shows("names")
	n.load(0, "1 added", "--source", "dives", n.file("t.csv", "id,date,lat,lon,title,Tidewater visibility (m)\nm3,"+place+",dive,2.5\n"))
	n.shows("dives", "dive")
}

func badOrGone(n node) {
	const header = "id,date,lat,lon,title\n"
	n.load(0, "", "--source", "bad", n.file("t.csv", header+"b1,"+place+",a\nb2,"+place+",b\nb3,"+place+",c\nb4,"+place+",d\n"))
	n.load(1, "", "--source", "bad", "--embargo-until", "2090-01-01", n.file("t.csv", header+"b1,"+place+",a\nb2,"+place+",b\nb3,,37,-76,c\n"))
	n.shows("bad")
	n.write(http.StatusBadRequest, http.MethodPatch, "/items/b4", `{"properties":{"tidewater:source_embargo_until":null,"tidewater:embargo_until":null}}`)
}

func edited(n node) {
	table := func(column string, rows ...string) string {
		return n.file("t.csv", "date,lat,lon,title"+column+"\n2024-06-01,37.1,-76,"+strings.Join(rows, "\n2024-06-02,37.2,-76,")+"\n")
	}
	sync := func(code int, says, path string) {
		n.t.Helper()
		n.load(code, says, "--source", "edited", "--sync", "--delete-many", path)
	}
	const column = ",tidewater:visibility"
	sync(0, "", table(column, "eagle nset,own", "beach,"))
	sync(0, "Held back 1 new row", table("", "eagle nest", "beach"))
	n.shows("edited", "beach")
	sync(0, "Held back 2 new rows", table(",observer", "eagle nset,crew", "beach,crew"))
	n.load(0, "Held back 2 new rows", "--source", "edited", "--append", table(",observer", "eagle nest,crew", "beaches,crew"))
	n.shows("edited")
	n.load(0, "", "--source", "edited", "--sync", "--delete-many", "--new-layout", table(column, "eagle nest,own", "beaches,public", "dune,public"))
	n.shows("edited", "beaches", "dune")
}

func respelled(n node) {
	n.load(0, "", "--source", "ids", n.file("t.csv", "id,date,lat,lon,title\n007,"+place+",nest\n100,"+place+",beach\n"))
	n.patch("007", "tidewater:embargo_until", "2090-01-01")
	n.load(0, "Held back 1 new row", "--source", "ids", "--sync", "--whole", n.file("t.csv", "id,date,lat,lon,title\n7,"+place+",nest\n100,"+place+",beach\n"))
	n.shows("ids", "beach")
}

func restored(n node) {
	const header, row = "id,date,lat,lon,title\n", "x1," + place + ",core\n"
	n.load(0, "", "--source", "restored", "--visibility", "own", n.file("t.csv", header+row))
	saved := n.file("saved.ndjson", n.write(http.StatusOK, http.MethodGet, "/items/x1", ""))
	n.write(http.StatusNoContent, http.MethodDelete, "/items/x1", "")
	n.load(0, "1 added", "--source", "restored", saved)
	grown := n.file("t.csv", header+row+"x2,"+place+",later\n")
	n.load(0, "1 added", "--source", "restored", grown)
	n.shows("restored")
	n.load(0, "", "--source", "restored", "--visibility", "public", grown)
	n.shows("restored", "core", "later")
}
