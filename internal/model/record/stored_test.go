package record

import (
	"encoding/json"
	"strings"
	"testing"
)

// storedWith makes a body as every release stores it, with a bbox first if it has a geometry.
func storedWith(bbox, geometry, properties string) string {
	return `{"bbox":` + bbox + `,"geometry":` + geometry + `,"type":"Feature","id":"r","properties":{` + properties + `}}`
}

// wantReadable checks that a body can be replayed from a log, rewritten in a segment, checked by a planner and served.
func wantReadable(t *testing.T, body string) {
	t.Helper()
	for _, parse := range []func([]byte) (*Record, error){ParseStored, ParseSent} {
		if r, err := parse([]byte(body)); err != nil || string(r.JSON) != body {
			t.Fatalf("stored %.200s: %v", body, err)
		}
	}
	if item := AppendItem(nil, []byte(body), "harbor", "r", "http://node"); !json.Valid(item) {
		t.Errorf("%.200s is served as %.200s", body, item)
	}
}

// Each body breaks a rule that some release lacked. Those with flaws that are mended as they are served are in flawed.
func TestWhatEarlierReleasesStoredIsReadButNotWritten(t *testing.T) {
	const (
		box      = `[-178,-18,177,-16]`
		line     = `"type":"LineString","coordinates":[[177,-18],[-178,-16]]`
		world    = `"type":"Polygon","coordinates":[[[-180,-80],[180,-80],[180,80],[-180,80],[-180,-80]]]`
		crossing = `"bbox":[177,-18,182,-16],`
	)
	bodies := []string{
		storedWith(box, `{`+crossing+line+`}`, noon),
		storedWith(box, `{"bbox":[0,-80,359,80],`+world+`}`, noon),
		storedWith(box, `{"type":"GeometryCollection","geometries":[{`+crossing+line+`}]}`, noon),
		storedWith(box, `{`+crossing+`"type":"GeometryCollection","geometries":[{`+line+`}]}`, noon),
		storedWith(`[177,-18,182,-16]`, `{`+line+`}`, noon),
		stored("", "", "", noon+`,"tidewater:text":{"a":1}`),
		stored("", "", "", noon+`,"tidewater:text":["a"],"tidewater:text":["b"]`),
		stored("", "", "", noon+`,"tidewater:source":5`),
		stored("", "", "", noon+`,"tidewater:source":""`),
		stored("", "", "", noon+`,"tidewater:source":"`+strings.Repeat("s", 2000)+`"`),
		stored("", "", "", noon+`,"tidewater:source":"a","tidewater:source":"b"`),
		stored("", "", "", `"datetime":"2016-12-31T23:59:60.1.2Z"`),
		stored("", "", `"n":`+strings.Repeat("[", 63)+strings.Repeat("]", 63)+",", noon),
	}
	for _, c := range flawed {
		bodies = append(bodies, c.body)
	}
	for _, body := range bodies {
		wantReadable(t, body)
		if _, err := Parse([]byte(body)); err == nil {
			t.Errorf("%.200s may be written", body)
		}
	}
}

// The numbers are written out, since they must hold for stored records even if the limits on new ones fall.
func TestStoredRecordsMayBeAsLargeAsAnyReleaseAllowed(t *testing.T) {
	small := stored("", "", `"s":"",`, noon)
	wantReadable(t, strings.Replace(small, `"s":"`, `"s":"`+strings.Repeat("x", 4<<20-len(small)), 1))
	wantReadable(t, strings.Replace(storedWith("[0,0,0,0]", "null", noon), `"r"`, `"`+strings.Repeat("r", 1024)+`"`, 1))
	wantReadable(t, storedWith("[0,0,0,0]", `{"type":"MultiPoint","coordinates":[[0,0]`+strings.Repeat(",[0,0]", 100_000-1)+`]}`, noon))
	const collection = `{"type":"GeometryCollection","geometries":[`
	wantReadable(t, storedWith("[0,0,0,0]", strings.Repeat(collection, 16)+`{"type":"Point","coordinates":[0,0]}`+strings.Repeat("]}", 16), noon))
}
