package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater/internal/testing/samples"
)

const example = `{"type": "Feature", "id": "r-17", "geometry": {"type": "Point", "coordinates": [-76.3, 37.10]},
 "properties": {"datetime": "2023-04-02T09:30:00Z", "title": "Bluff survey", "description": "fresh erosion at the toe",
  "instruments": ["LiDAR", "lidar"], "keywords": ["Field report", "!"], "n": 12345678901234567890.0}}`

func with(members, properties string) string {
	return `{"type":"Feature","id":"a",` + members + `"properties":{` + properties + `}}`
}

const noon = `"datetime":"2020-01-01T12:00:00Z"`

var accepted = []string{
	example,
	with("", noon),
	with(`"n":"\"`+strings.Repeat("[", 99)+`",`, noon),
	with(`"geometry":{"type":"Point","coordinates":[]},`, noon),
	with(`"geometry":{"type":"Point","coordinates":[1,2,3]},"bbox":null,"links":null,"assets":{},`, noon),
	with(`"geometry":{"type":"Point","coordinates":[1,2]},"assets":{"a":{"href":"x"}},"collection":"other","stac_version":"1.0.0",`, noon),
	with(`"geometry":{"coordinates":[[1,2],[3,4]],"type":"LineString"},"links":[{"rel":"self","href":"x"},{"rel":"via","href":"y"}],`, noon),
	with(`"geometry":{"type":"MultiPoint","coordinates":[[179,0],[-179,1]]},"bbox":[179,0,-179,1],"extra":[1.50,"<"],`, noon),
	with(`"coll\u0065ction":"other",`, `"start_datetime":"0001-01-01T00:00:00Z","end_datetime":"9999-12-31T23:59:59.999999Z"`),
	strings.Replace(example, "r-17", `\uFFFD\ud83d\ude00`+"\ufffd", 1),
	`{"type":"Feature","id":17,"properties":{` + noon + `}}`,
}

func parse(t testing.TB, text string) *Record {
	t.Helper()
	r, err := Parse([]byte(text))
	if err != nil {
		t.Fatalf("%.200s: %v", text, err)
	}
	return r
}

func TestParse(t *testing.T) {
	r := parse(t, example)
	lon, lat, _ := r.Shape.AsPoint()
	if r.ID != "r-17" || lon != -76.3 || lat != 37.1 || r.Sort.String() != "2023-04-02T09:30:00Z" || r.Span != (Span{r.Sort, r.Sort}) {
		t.Errorf("got %+v", r)
	}
	if r.Text != "bluff survey\nfresh erosion at the toe\nfield report" || len(slices.Collect(r.Words())) != 9 {
		t.Errorf("text %q", r.Text)
	}
	if diff := cmp.Diff([]string{"\x01lidar", "\x02!", "\x02field report"}, r.Tags); diff != "" {
		t.Error(diff)
	}
	both := parse(t, with("", noon+`,"start_datetime":"1500-01-01T00:00:00Z","end_datetime":"1600-01-01T00:00:00Z"`))
	if both.Sort.String() != "2020-01-01T12:00:00Z" || both.Span.End.String() != "1600-01-01T00:00:00Z" {
		t.Errorf("an interval must win for matching and datetime for order: %+v", both)
	}
}

func TestMarkedTextAndSource(t *testing.T) {
	r := parse(t, with("", noon+`,"title":"Spill","fuel":"Diesel oil","n":5,"o":{"a":"no"},"tags":["a b",7,"c"],"other":"no",`+
		`"tidewater:text":["tags","fuel","fuel","n","o","title","absent"],"tidewater:source":"Log 1"`))
	if r.Text != "spill\ndiesel oil\na b\nc" || r.Source() != "Log 1" || !slices.Equal(r.Tags, []string{SourceTerm("Log 1")}) {
		t.Errorf("got %+v", r)
	}
	if source := parse(t, example).Source(); source != "" {
		t.Errorf("a record without a source has %q", source)
	}
}

func TestRefusals(t *testing.T) {
	for text, cause := range map[string]string{
		`[]`:                                     "object",
		example + "x":                            "valid JSON",
		with(`"n":01,`, noon):                    "valid JSON",
		with("\"n\":\"\xff\",", noon):            "UTF-8",
		`{"type":"FeatureCollection"}`:           "Feature",
		with(`"\u0069d":"b",`, noon):             "twice",
		with("", noon+`,"title":"a","title":""`): "twice",
		with("", `"datetime":null`):              "needs a datetime",
		with("", `"datetime":"2020-01-01"`):      "RFC 3339",
		with("", noon+`,"title":5`):              "title",
		with("", noon+`,"keywords":[["a"]]`):     "keywords",
		with(`"bbox":[1,2,3],`, noon):            "bbox",
		with(`"n":`+strings.Repeat("[", 64)+strings.Repeat("]", 64)+",", noon): "nests",
		with(`"links":[1],`, noon): "link",
		with("", `"start_datetime":"2021-01-01T00:00:00Z","end_datetime":"2020-01-01T00:00:00Z"`):              "after",
		with(`"geometry":{"type":"LineString","coordinates":[[179,0],[-179,1]]},"bbox":[179,0,-179,1],`, noon): "antimeridian",
		strings.Replace(example, "r-17", `\\ufffd\ud800`, 1):                                                   "surrogate",
		strings.Replace(example, "r-17", `\ud800`, 1):                                                          "surrogate",
		strings.Replace(example, "r-17", strings.Repeat("x", MaxIDSize+1), 1):                                  "longer",
		strings.Replace(example, "toe", strings.Repeat("x", MaxSize), 1):                                       "larger",
		with(`"n":`+strings.Repeat("[", 1<<20), noon):                                                          "deep",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.100s: got %v, want %q", text, err, cause)
		}
	}
}

func TestParseTime(t *testing.T) {
	for text, want := range map[string]string{
		"2020-01-01T01:00:00+02:30":      "2019-12-31T22:30:00Z",
		"1607-05-14t12:00:00.123456789z": "1607-05-14T12:00:00.123456Z",
		"2020-01-01 01:00:00-00:00":      "2020-01-01T01:00:00Z",
		"2016-12-31T23:59:60.5Z":         "2016-12-31T23:59:59.999999Z",
		"0001-01-01T00:00:00Z":           "0001-01-01T00:00:00Z",
		"0001-01-01T00:00:00+01:00":      "",
		"2020-02-30T00:00:00Z":           "",
		"2020-01-01T1:00:00.5Z":          "",
		"2020-01-01T01:00:00,5Z":         "",
		"2020-01-01T01:00:00":            "",
		"2020-01-01T01:00:00+24:00":      "",
	} {
		if got, err := ParseTime(text); (err != nil) != (want == "") || (err == nil && got.String() != want) {
			t.Errorf("%s gives %v, %v; want %q", text, got, err, want)
		}
	}
}

func TestALeapSecondInASearchIsWellFormed(t *testing.T) {
	for tail, valid := range map[string]bool{"Z": true, ".5+00:00": true, "5Z": false, ".Z": false, ".5.5Z": false} {
		if _, err := ParseBound("2016-12-31T23:59:60" + tail); (err == nil) != valid {
			t.Errorf("after the second, %s gives %v", tail, err)
		}
	}
}

func TestASuppliedBoxHasTheDimensionsOfItsGeometry(t *testing.T) {
	for positions, want := range map[string]string{
		"[1,2,-30]":           "[1,2,-30,1,2,-30]",
		"[3,2,5],[1,4,-5,99]": "[1,2,-5,3,4,5]",
		"[3,2],[1,4,5]":       "[1,2,3,4]",
	} {
		r := parse(t, with(`"geometry":{"type":"MultiPoint","coordinates":[`+positions+`]},`, noon))
		if !strings.Contains(string(r.JSON), `"bbox":`+want) {
			t.Errorf("got %s, want the box %s", r.JSON, want)
		}
	}
}

func decode(t *testing.T, data []byte) (members map[string]any) {
	t.Helper()
	d := json.NewDecoder(bytes.NewReader(data))
	if d.UseNumber(); !json.Valid(data) || d.Decode(&members) != nil {
		t.Fatalf("not a JSON object: %s", data)
	}
	return members
}

// checkRoundTrip holds a record against what a client reads in the same text.
func checkRoundTrip(t *testing.T, data []byte, r *Record) {
	t.Helper()
	if diff := cmp.Diff(r, parse(t, string(r.JSON))); diff != "" || !sendable(r.JSON) {
		t.Fatalf("the stored body %s is not the same record: %s", r.JSON, diff)
	}
	if stored, err := ParseStored(r.JSON); err != nil || !cmp.Equal(r, stored) {
		t.Fatalf("the stored body %s is read as %+v, %v", r.JSON, stored, err)
	}
	written, item := decode(t, data), decode(t, AppendItem(nil, r.JSON, "harbor", r.ID, "http://node"))
	bbox, _ := item["bbox"].([]any)
	_, hasGeometry := item["geometry"]
	if item["collection"] != "harbor" || item["stac_version"] != STACVersion || item["id"] != r.ID ||
		item["assets"] == nil || !hasGeometry || (len(r.Shape) > 0 && len(bbox) != 4 && len(bbox) != 6) {
		t.Fatalf("not a STAC Item: %v", item)
	}
	if properties, _ := written["properties"].(map[string]any); properties["datetime"] == nil {
		properties["datetime"] = nil
	}
	for name, value := range written {
		if diff := cmp.Diff(value, item[name]); diff != "" && value != nil && !setByNode(name) && name != "links" && (name != "assets" || written["links"] == nil) && name != "id" {
			t.Fatalf("%s changed: %s", name, diff)
		}
	}
}

func TestLinksKeepAllButNavigation(t *testing.T) {
	item := string(AppendItem(nil, parse(t, accepted[6]).JSON, "harbor", "a/b", "http://node"))
	if strings.Contains(item, `"href":"x"`) || !strings.Contains(item, `"href":"y"`) || !strings.Contains(item, "/harbor/items/a%2Fb") {
		t.Error(item)
	}
}

func TestRealItems(t *testing.T) {
	data, err := os.ReadFile(samples.Path(t, "naip-stac-items.ndjson"))
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range slices.Collect(bytes.Lines(data))[:100] {
		checkRoundTrip(t, line, parse(t, string(line)))
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range accepted {
		f.Add(parse(f, text).JSON)
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := Parse(data)
		if _, checked := new(Batch).Check(data); fmt.Sprint(checked) != fmt.Sprint(err) {
			t.Fatalf("%s: Check gives %v, and Parse %v", data, checked, err)
		}
		if err != nil {
			return
		}
		if checkRoundTrip(t, data, r); memberFlaws(r.JSON) != nil || tokenFlaws(r.JSON) != nil {
			t.Errorf("%s has a flaw, which the parser did not look for", r.JSON)
		}
	})
}

func sendable(body []byte) bool {
	_, err := ParseSent(body)
	return err == nil
}

func FuzzParseSent(f *testing.F) {
	for _, text := range append(accepted, `{"collection":"other",`+example[1:], `{"links":[ ],`+example[1:], pointBody+`"],",1]}}`, `{}`) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if sendable(body) && decode(t, AppendItem(nil, body, "harbor", "a", "http://node"))["collection"] != "harbor" {
			t.Fatalf("%s passes for a record of another archive", body)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	b.ReportAllocs()
	for data := []byte(example); b.Loop(); {
		_, _ = Parse(data)
	}
}

func BenchmarkParseSent(b *testing.B) {
	b.ReportAllocs()
	for body := parse(b, example).JSON; b.Loop(); {
		sendable(body)
	}
}
