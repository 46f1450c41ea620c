package datafile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"

	"tidewater/internal/base/bug"
	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/samples"
)

type result struct {
	records []string
	bad     []BadRow
	err     error
}

func loadFile(t testing.TB, path string, o Options) (r result) {
	t.Helper()
	im, err := Open(t.Context(), path, o)
	if err != nil {
		return result{err: err}
	}
	defer im.Close()
	summary, err := im.Run(t.Context(), Output{
		Writers: 1, Progress: func(int64) {},
		Reject: func(bad BadRow) { r.bad = append(r.bad, bad) },
		Write: func(_ context.Context, lines []byte) error {
			r.records = slices.AppendSeq(r.records, strings.Lines(string(lines)))
			return nil
		},
	})
	if err != nil || summary.Records != len(r.records) || summary.Bad != len(r.bad) {
		t.Fatalf("%+v for %d records and %d bad rows: %v", summary, len(r.records), len(r.bad), err)
	}
	return r
}

func load(t testing.TB, text string, o Options) result {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return loadFile(t, path, o)
}

// pick joins one member of every record.
func (r result) pick(path string) string {
	var values []string
	for _, line := range r.records {
		values = append(values, gjson.Get(line, path).String())
	}
	return strings.Join(values, "|")
}

func (r result) problems() string { return fmt.Sprint(r.err, r.bad) }

func TestSpellingsOfOneTable(t *testing.T) {
	const plain = "date,lat,lon,name,depth\n2023-04-13,37.5,-76.25,Café,1.5\n2023-04-02,NA, ,\"a \"\"b\"\"\",007\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	const shown = "[id,geometry,properties.datetime,properties.title,properties.depth]"
	want := load(t, plain, Options{}).pick(shown)
	if want != `["0f53c24a0031a4aa0409b54a",{"type":"Point","coordinates":[-76.25,37.5]},"2023-04-13T00:00:00Z","Café",1.5]|["3789b1bc6497eb3a5c2a10af",null,"2023-04-02T00:00:00Z","a \"b\"","007"]` {
		t.Errorf("ids must never change, or archives double at their next import: %s", want)
	}
	for name, text := range map[string]string{
		"byte order mark": "\ufeff" + plain,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(plain, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(plain, "\n", "\r"),
		"tabs":            strings.ReplaceAll(plain, ",", "\t"),
		"title":           "[Draft] Log of the \"Ann\", 2023\nName:,Ann\n,,,,\n\n" + plain + ",,,,\n",
		"open title":      "\"Log\n" + plain,
		"final commas":    strings.Replace(strings.ReplaceAll(plain, "\n", ",\n"), ",\n", "\n", 1),
		"joined files":    plain + "date,lat,lon,name,depth",
		"German":          "sep=;\nLon;Lat;Date;Name;depth\n-76,25;37,50;13.04.2023;Café;1,5\n;;02.04.2023; \"a \"\"b\"\"\" ;007",
	} {
		if got := load(t, text, Options{}); got.pick(shown) != want || got.bad != nil {
			t.Errorf("%s: %s %s", name, got.pick(shown), got.problems())
		}
	}
}

const point = `"geometry":{"type":"Point","coordinates":[1,2]}`

func feature1(id string) string {
	return `{"type":"Feature","id":"` + id + `",` + point + `,"properties":{"datetime":"2023-04-02T09:30:00+02:00","title":"]}\"["}}`
}

var files = []struct {
	name, text string
	options    Options
	path, want string
	problems   []string // a part of each error or bad row
}{
	{"unclosed quote", "id,name,date\n1,\"open,2020\n2,b,2020\n3,\"c\",2020\n4,\"d\ne\",2020\n", Options{},
		"id", "2|3|4", []string{"line 2 (1): a quoted cell is never closed"}},
	{"unclosed quotes in a row", "id,date,name\n1,2020,\"a\n2,2020,\"b\n3,2020,c\n4,2020,\"d", Options{},
		"id", "3", []string{"line 2 (1)", "line 3 (2)", "line 5 (4)"}},
	{"stray quotes", "id,name,date\n1,\"a \"b\" x\n\nc\",2020\n2,3\" pipe,2020\n", Options{},
		"properties.title", `3" pipe`, []string{"line 2 to 4 (1): a quote"}},
	{"a stray quote that ends a line", "id,name,date\n1,\"a \"b\"\n\nc\",2020\n2,3\" pipe,2020\n", Options{},
		"properties.title", `3" pipe`, []string{"line 2 (1): a quote", "line 4"}},
	{"loose quotes", "id,name,date\n1,\"a \"b\" c\",2020\n", Options{LooseQuotes: true}, "properties.title", `a "b" c`, nil},
	{"a row inside a cell", "id,name,date\n1,\"a\n2,b,2020\nc\",2020\n", Options{}, "id", "1", nil},
	{"bad cells", "id,date,lat,lon\n1,2020,91,0\n2,soon,0,0\n3,2020,0\n4,,0,0\n5,2020,1,NA\n5,2021,0,0\n6\xe9,2020,0,0\n7,2020,inf,0\n", Options{},
		"properties.lat", "1", []string{"latitude", "not a date", "3 cells", "--undated", "line 7 (5): duplicate id: the row on line 6", "--encoding", "latitude"}},
	{"encoding", "date,name\n2020,Caf\xe9\n", Options{Encoding: "windows-1252"}, "properties.title", "Café", nil},
	{"question", "date\n01/02/2020\n03/04/2020\n", Options{}, "id", "", []string{"--day-first"}},
	{"answer", "date\n01/02/2020\n", Options{Order: dates.DayFirst}, "properties.datetime", "2020-02-01T00:00:00Z", nil},
	{"both orders", "id,date\n1,13/02/2020\n2,02/13/2020\n3,03/04/2020\n", Options{}, "id", "1|2", []string{"line 4 (3): date"}},
	{"which time", "seen,fixed\n2020-01-01,2020-01-02\n", Options{}, "id", "", []string{"which of seen, fixed"}},
	{"no time", "name,lat,lon\na,1,2\n", Options{}, "id", "", []string{"--time"}},
	{"no such column", "date\n2020\n", Options{Text: []string{"notes"}}, "id", "", []string{`--text: there is no column "notes"`}},
	{"undated", "name,lat,lon\na,1,2\n", Options{Undated: "1990/2020"}, "properties.end_datetime", "2020-12-31T23:59:59.999999Z", nil},
	{"a catalogue's dates", "date,depth\n1914-1918,1000-2000\nc. 1920s,1000-2000\n[n.d.],\n1900s,\n", Options{Undated: "1850-1950"},
		"properties.end_datetime", "1918-12-31T23:59:59.999999Z|1929-12-31T23:59:59.999999Z|1950-12-31T23:59:59.999999Z", []string{"1900-1909"}},
	{"ranges are not taken for the time", "seen,depth\n2020-01-01,1000-2000\n", Options{}, "properties.datetime", "2020-01-01T00:00:00Z", nil},
	{"bare geometries", `{"coordinates":[1,2],"type":"Point"}` + "\n" + `{"type":"GeometryCollection","geometries":[]}` + "\n" + `{"type":"buoy","coordinates":[1,2]}`,
		Options{Undated: "2020"}, "[geometry.type,properties.type]", `["Point"]|["GeometryCollection"]|["buoy"]`, nil},
	{"begin and end", "BEGIN_DATE,BEGIN_TIME,END_DATE,END_TIME,CZ_TIMEZONE\n08/30/1979,5,08/31/1979,1300,EST-5\n", Options{},
		"properties.[start_datetime,end_datetime]", `["1979-08-30T05:05:00Z","1979-08-31T18:00:00Z"]`, nil},
	{"STAC's times", "datetime,start_datetime,end_datetime\n2020-01-01T01:00:00+01:00,,\n2020-01-01T00:00:00Z,2021-01-01T00:00:00Z,2020-01-01T00:00:00Z\n", Options{},
		"properties.datetime", "2020-01-01T00:00:00Z", []string{"is after"}},
	{"data that looks like a header", "seen,kind,part\n2020-01-01,a,b\n2020-01-02,Note,End\n", Options{}, "properties.kind", "a|Note", nil},
	{"long id", "id,date\n" + strings.Repeat("a", record.MaxIDSize+1) + ",2020\n", Options{}, "id", "", []string{"longer"}},
	{"year, month, day", "year,month,day\n2020,2,3\n2021,,\n", Options{}, "properties.end_datetime", "2020-02-03T23:59:59.999999Z|2021-12-31T23:59:59.999999Z", nil},
	{"degrees and minutes", "date,Latitude (N),site,lon_dd\n2020,37°30'S,a,W 76 15.0\n", Options{}, "geometry.coordinates", "[-76.25,-37.5]", nil},
	{"WKT", "date,footprintWKT\n2020,\"LINESTRING(0 0,1 1)\"\n", Options{}, "geometry.coordinates", "[[0,0],[1,1]]", nil},
	{"flags", "k,w,a,b,title,description,x1,y1,tags\n9,1680427800000,A,B,T,D,1,2,t\n",
		Options{ID: "K", Time: "w", Title: "a", Text: []string{"b", "a"}, Lon: "x1", Lat: "y1"}, "properties",
		`{"datetime":"2023-04-02T09:30:00Z","title":"A","description":"B\n\nA","k":"9","w":1680427800000,"a":"A","b":"B","source_title":"T","source_description":"D","tags":"t"}`, nil},
	{"shared event ids", "eventID,eventDate,n\ne,2020,1\ne,2020,2\ne,2020,2\n", Options{}, "properties.n", "1|2|2", nil},
	{"collections", "id,collection,date\n1,a,2020\n1,b,2020\n1,b,2020\n", Options{}, "id", "1|b:1", []string{"duplicate"}},
	{"lines", `{"id":` + "\n" + feature1("a") + "\n\n[]\n" + feature1("b"), Options{ID: "id"}, "id", "a|b", []string{"line 1: not valid JSON", "line 4"}},
	{"flat objects", `{"id":1,"time":1680427800,"lat":"2","lon":1,"extra":{"a":[1]}}`, Options{},
		"[id,geometry.coordinates,properties.extra]", `["1",[1,2],{"a":[1]}]`, nil},
	{"collection", "{\"bbox\":[[1]],\"features\" :\n[" + feature1("a") + ",\n{\"a\":NaN},null,\n" + feature1("b") + `],"links":[{}],"type":"FeatureCollection"}`, Options{},
		"properties.datetime", "2023-04-02T09:30:00+02:00|2023-04-02T09:30:00+02:00", []string{"line 3, record 2", "record 3"}},
	{"cut short", `{"features":[` + feature1("a") + "," + feature1("b")[:60], Options{}, "id", "a", []string{"cut short"}},
	{"list", "[" + feature1("a") + "," + feature1("b") + "]", Options{}, "id", "a|b", nil},
	{"indented item", "// note\n" + gjson.Get(feature1("a"), "@pretty").Raw, Options{}, "properties.title", `]}"[`, []string{"line 1"}},
	{"properties by flag", `{"type":"Feature","id":"own","bbox":[1,2,1,2],` + point + `,"properties":{"n":7,"t":"2020-01-02","a":5,"b":6}}`,
		Options{ID: "n", Time: "t", Lon: "a", Lat: "b"}, "[id,bbox,geometry.coordinates,properties.a]", `["7",[5,6],5]`, nil},
}

func TestFiles(t *testing.T) {
	for _, f := range files {
		r := load(t, f.text, f.options)
		var problems []string
		if r.err != nil {
			problems = []string{r.err.Error()}
		}
		for _, bad := range r.bad {
			problems = append(problems, bad.String())
		}
		if got := r.pick(f.path); got != f.want || !slices.EqualFunc(problems, f.problems, strings.Contains) {
			t.Errorf("%s: got %s and %q, want %s and %q", f.name, got, problems, f.want, f.problems)
		}
	}
}

func TestAListOfStringsIsReadAsText(t *testing.T) {
	r := load(t, `{"id":1,"date":"2020","notes":["caf\u00e9","toe\nbluff"]}`, Options{Text: []string{"notes"}})
	if got := r.pick("properties.description"); got != "café\ntoe\nbluff" {
		t.Errorf("got %q and %s", got, r.problems())
	}
}

func TestTheLastRowSettlesTheOrder(t *testing.T) {
	r := load(t, "date\n"+strings.Repeat("01/02/2020\n", 3*sampleRows)+"13/02/2020\n", Options{})
	if len(r.records) != 3*sampleRows+1 || !strings.HasPrefix(r.pick("properties.datetime"), "2020-02-01") {
		t.Error(len(r.records), r.problems())
	}
}

func TestAHugeRowCostsOnlyItself(t *testing.T) {
	huge := strings.Repeat("x", maxRow+headSize)
	for _, text := range []string{
		"id,date,name\na,2020,\nx,2020," + huge + "\nb,2020,\n",
		feature1("a") + "\n" + feature1(huge) + "\n" + feature1("b"),
		"[" + feature1("a") + "," + feature1(huge) + "," + feature1("b") + "]",
	} {
		if r := load(t, text, Options{}); r.pick("id") != "a|b" || len(r.bad) != 1 || !errors.Is(r.bad[0].Cause, errTooLong) {
			t.Errorf("%.20s: %.200s", text, r.problems())
		}
	}
}

func TestPublicFiles(t *testing.T) {
	for name, want := range map[string][2]int{
		"noaa-incidents-oil.csv": {511}, "noaa-incidents-diesel.csv": {672}, "noaa-storm-events-new-york.csv": {181, 24},
		"sargassum-dwc-event.csv": {2168}, "sargassum-dwc-occurrence.csv": {2168}, "naip-stac-items.ndjson": {1000},
		"bays-10m.geojson": {216}, "ports-10m.geojson": {1081}, "coastline-50m.geojson": {1428},
	} {
		r := loadFile(t, samples.Path(t, name), Options{Undated: "2020"})
		if got := [2]int{len(r.records), len(r.bad)}; got != want {
			t.Errorf("%s: %v loaded and bad, want %v: %s", name, got, want, r.problems())
		}
	}
}

func TestAPanicEndsOnlyItsImport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "text")
	if err := os.WriteFile(path, []byte("id,date\na,2024\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	im, err := Open(t.Context(), path, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer im.Close()
	for _, out := range []Output{
		{Writers: 1, Progress: func(int64) { panic("while reading") }},
		{Writers: 1, Progress: func(int64) {}, Write: func(context.Context, []byte) error { panic("while writing") }},
	} {
		if _, err := im.Run(t.Context(), out); !errors.Is(err, bug.ErrPanic) {
			t.Errorf("got %v", err)
		}
	}
}

// Whatever the file, a node accepts every record, and none replaces another.
func FuzzImport(f *testing.F) {
	for _, file := range files {
		f.Add([]byte(file.text))
	}
	names, _ := filepath.Glob("testdata/*.*") // the pattern is valid
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Add([]byte("id,collection,longitude,latitude,geometry,assets,datetime,a,properties.id\n1,b,1,2,,{},2020,[1],c\n"))
	f.Add([]byte("id,date,tidewater:visibility\n1,2020,\n2,2020,a,own\n3,\"2020,own\nID,date,lat,lon\n4\n"))
	f.Add([]byte(`{"id":1,"properties":{"a":Infinity,"tidewater:visibility":"own"}}`))
	f.Add([]byte("year,doy,hour,min,lat_lon,tz\n03,60,8,5,\"1.5,2\",CST\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		r, ids := load(t, string(text), Options{Undated: "2020"}), map[string]bool{}
		for _, line := range r.records {
			parsed, err := record.Parse([]byte(line))
			if err != nil || ids[parsed.ID] {
				t.Fatalf("%s: %v", line, err)
			}
			ids[parsed.ID] = true
		}
		for _, bad := range r.bad {
			if bad.Line < 1 || bad.LastLine < bad.Line || bad.LastLine > 1+bytes.Count(text, []byte("\n"))+bytes.Count(text, []byte("\r")) {
				t.Fatal(bad)
			}
		}
	})
}

func TestAPassThatLooksThroughAFileTellsHowFarItIsAndEndsWithItsContext(t *testing.T) {
	table := []byte("sample_id,date\n")
	for i := range 100_000 {
		table = fmt.Appendf(table, "s%d,2020-01-01\n", i)
	}
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, table, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, stopAt := range []int64{int64(len(table)) + 1, headSize + chunkBytes} {
		ctx, cancel := context.WithCancel(t.Context())
		furthest := int64(0)
		im, err := Open(ctx, path, Options{Scanning: func(int64) func(int64) {
			return func(bytes int64) {
				if furthest = max(furthest, bytes); bytes >= stopAt {
					cancel()
				}
			}
		}})
		if stops := ctx.Err() != nil; errors.Is(err, context.Canceled) != stops || (furthest < int64(len(table))) != stops {
			t.Errorf("stopped at %d of %d bytes, it read %d: %v", stopAt, len(table), furthest, err)
		}
		if cancel(); err == nil {
			im.Close()
		}
	}
}
