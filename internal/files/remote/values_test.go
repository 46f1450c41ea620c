package remote

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
)

// Stars with a hole are drawn on a polar grid, where a place is plainly inside or not.
func TestACutPolygonCoversWhatItDidOnItsGrid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := range 200 {
		x, y, pole := random.Float64()*30-15, random.Float64()*30-15, float64(n%2*2-1)
		inDegrees := func(p position) position {
			return position{math.Atan2(p[1], p[0]) * 180 / math.Pi, pole * (90 - math.Hypot(p[0], p[1]))}
		}
		var grid, rings []line
		for _, least := range []float64{8, 2} {
			var corners, ring line
			for i := range 12 {
				sin, cos := math.Sincos(float64(i) * math.Pi / 6)
				r := least * (1 + 2*random.Float64())
				corners = append(corners, position{x + r*cos, y + r*sin})
			}
			corners = append(corners, corners[0])
			for i, b := range corners[1:] {
				for step := range 200 {
					a, share := corners[i], float64(step)/200
					ring = append(ring, inDegrees(position{a[0] + share*(b[0]-a[0]), a[1] + share*(b[1]-a[1])}))
				}
			}
			grid, rings = append(grid, corners), append(rings, append(ring, ring[0]))
		}
		covers := func(polygon []line, p position) bool {
			return surrounds(polygon[0], p) && !slices.ContainsFunc(polygon[1:], func(hole line) bool { return surrounds(hole, p) })
		}
		cut := cutPolygon(rings)
		for range 50 {
			p := position{random.Float64()*60 - 30, random.Float64()*60 - 30}
			if got := slices.ContainsFunc(cut, func(polygon []line) bool { return covers(polygon, inDegrees(p)) }); got != covers(grid, p) {
				t.Fatalf("shape %d covers %v: %v", n, inDegrees(p), got)
			}
		}
	}
}

func TestOnlyASeamlessLineIsCut(t *testing.T) {
	const shape = `"type":"LineString","coordinates":[[179,0,10],[-179,2,20]]`
	got, err := withSeams([]byte(`{"a":{`+shape+`},"b":{`+shape+`,"`+seamless+`":true}}`), []string{"a", "b"})
	if want := `{"a":{` + shape + `},"b":{"coordinates":[[[179,0,10],[180,1,15]],[[-180,1,15],[-179,2,20]]],"type":"MultiLineString"}}`; string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestOnlyERDDAPsEscapesAreUndone(t *testing.T) {
	const table = "name,note\n" + `"Gasp\u00e9 \ud83c\udf0a","a\nb ""c"" d:\\new"` + "\n"
	for path, want := range map[string]string{"/erddap/tabledap/a.csv": "name,note\n\"Gaspé 🌊\",\"a\nb \"\"c\"\" d:\\new\"\n", "/erddap/files/a.csv": table} {
		got, _, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != path {
				http.Redirect(w, r, path, http.StatusFound)
				return
			}
			fmt.Fprint(w, table)
		})
		if got != want || err != nil {
			t.Errorf("%s: %q, %v", path, got, err)
		}
	}
}

func TestAnotherSystemInAHeaderIsRefused(t *testing.T) {
	for system, fits := range map[string]bool{"OGC/1.3/CRS84": true, "OGC/0/CRS84h": true, "EPSG/0/4326": false} {
		_, got, err := fetched(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Crs", "<http://www.opengis.net/def/crs/"+system+">")
			fmt.Fprint(w, `{"features":[]}`)
		})
		if err != nil || (got.CheckSystem(false) == nil) != fits || got.CheckSystem(true) != nil {
			t.Errorf("%s: %v, %v", system, err, got.CheckSystem(false))
		}
	}
}
