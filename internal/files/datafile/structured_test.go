package datafile

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func tableOf(rows ...[]string) string {
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll(rows)
	return text.String()
}

func TestTagsAreTheTextsOfAnyStructure(t *testing.T) {
	const want = `["salt marsh","tides"]`
	for _, cell := range []string{
		`['salt marsh', 'tides']`, `('salt marsh', "tides",)`, `{'salt marsh', 'tides'}`, `['salt marsh' 'tides']`, `[u'salt\x20marsh', None, u'tides']`,
		`{"salt marsh",tides,NULL}`, `[salt marsh, tides]`, `c("salt marsh", "tides")`, `'salt marsh', 'tides'`, `(2:salt marsh,tides)`,
		`[{'name': 'salt marsh', 'id': 7, 'active': True}, {'name': 'tides'}]`, `[{"name":"salt marsh","state":"active"},{"name":"tides"}]`,
		"salt marsh，tides", "salt marsh、tides", "salt marsh；tides", "salt marsh، tides", "salt marsh\ntides",
	} {
		for _, column := range []string{"keywords", "tags"} {
			if got := load(t, tableOf([]string{"date", column}, []string{"2020-05-01", cell}), Options{}); got.pick("properties.keywords") != want {
				t.Errorf("%s gives %s %s", cell, got.records, got.problems())
			}
		}
	}
	for _, value := range []string{
		`[{"id":"1","name":"salt marsh","state":"active"},{"display_name":"tides"}]`, `{"en":["salt marsh"],"fr-CA":["tides"]}`, `[["salt marsh"],null,"tides"]`,
		`[{"subject":"salt marsh","lang":"en"},{"label":{"en":"tides"}}]`, `"['salt marsh', 'tides']"`, `[{"tag":"salt marsh"},{"tag":"tides"}]`,
	} {
		for _, column := range []string{"keywords", "tags"} {
			if got := load(t, `{"id":"p","date":"2020-05-01","`+column+`":`+value+`}`, Options{}); got.pick("properties.keywords") != want {
				t.Errorf("%s gives %s %s", value, got.records, got.problems())
			}
		}
	}
	for cell, want := range map[string]string{"[]": "", "{}": "", "(draft)": `["(draft)"]`, `["l'été", 'it\'s']`: `["l'été","it's"]`, "[a] b, c": `["[a] b","c"]`, "盐沼，潮汐|x": `["盐沼，潮汐","x"]`} {
		if got := load(t, tableOf([]string{"date", "tags"}, []string{"2020-05-01", cell}), Options{}); got.pick("properties.keywords") != want || len(got.records) != 1 {
			t.Errorf("%s gives %s %s", cell, got.records, got.problems())
		}
	}
}

func TestTagsThatAreNotUnderstoodAreAskedAbout(t *testing.T) {
	for _, value := range []string{`{"natural":"beach","name":"Long Sands"}`, `[{"k":"natural","v":"beach"}]`} {
		row := `{"id":"p","date":"2020-05-01","keywords":` + value + `}`
		if got := load(t, row, Options{}); !strings.Contains(got.problems(), "--keywords none") {
			t.Errorf("%s gives %s %s", value, got.records, got.problems())
		}
		if got := load(t, row, Options{Keywords: "none"}); got.pick("[properties.keywords,properties.source_keywords]") != "["+value+"]" {
			t.Errorf("%s gives %s %s", value, got.records, got.problems())
		}
	}
}

func TestProseIsTheTextsOfAnyStructure(t *testing.T) {
	const want = "Tide gauges / Marégraphes"
	for _, value := range []string{
		`{"en":"Tide gauges","fr":"Mar\u00e9graphes"}`, `[{"@value":"Tide gauges","@language":"en"},{"@value":"Mar\u00e9graphes","@language":"fr"}]`,
		`{"main":"Tide gauges","sub":"Marégraphes"}`, `"{'en': 'Tide gauges', 'fr': 'Mar\\xe9graphes'}"`,
	} {
		got := load(t, `{"date":"2020-05-01","title":`+value+`,"description":`+value+`}`, Options{})
		if got.pick("properties.title") != want || got.pick("properties.description") != strings.Replace(want, " / ", "\n", 1) ||
			got.pick("properties.source_title.@tostr") == "" || got.pick("properties.tidewater:text") != "" {
			t.Errorf("%s gives %s %s", value, got.records, got.problems())
		}
	}
	for cell, want := range map[string]string{`{"en":"Tide gauges","fr":"Mar\u00e9graphes"}`: want, "[untitled]": "[untitled]", "[1920]": "[1920]", `("Ann")`: `("Ann")`} {
		if got := load(t, tableOf([]string{"date", "name"}, []string{"2020-05-01", cell}), Options{}); got.pick("properties.title") != want {
			t.Errorf("%s gives %s %s", cell, got.records, got.problems())
		}
	}
}

func TestAColumnOfCodesIsAllText(t *testing.T) {
	const marked = `,["gauge"]]`
	many := strings.Repeat("2021-06-01,4005\n", 2*sampleRows)
	for rows, want := range map[string]string{
		"2021-06-01,11162765\n2021-06-01,01304562\n":                       `["11162765"` + marked,
		"2021-06-01,01304562\n2021-06-01,11162765\n":                       `["01304562"` + marked,
		"2021-06-01,17\n2021-06-01,17A\n":                                  `["17"` + marked,
		"2021-06-01,17\n2021-06-01,1234567890123456\n":                     `["17"` + marked,
		many + "2021-06-01,0912\n":                                         `["4005"` + marked,
		many + `2021-06-01," 0912"`:                                        `["4005"` + marked,
		many + "2021-06-01,0912":                                           `["4005"` + marked,
		many + "2021-06-01,5m\n":                                           `[4005]`,
		"2021-06-01,17\n2021-06-01,<5\n2021-06-01,unknown\n2021-06-01,0\n": `[17]`,
		"2021-06-01,17\n2021-06-01,2.5\n2021-06-01,007\n":                  `[17]`,
	} {
		got := load(t, "date,gauge\n"+rows, Options{})
		if first, _, _ := strings.Cut(got.pick(`properties.[gauge,tidewater\:text]`), "|"); first != want {
			t.Errorf("%.80q gives %s %s", rows, first, got.problems())
		}
	}
	got := load(t, `{"date":"2021-06-01","gauge":"4005"}`+"\n"+`{"date":"2021-06-01","gauge":"0912"}`, Options{})
	if got.pick("properties.tidewater:text") != `["gauge"]|["gauge"]` {
		t.Errorf("JSON gives %s", got.records)
	}
}

func TestLaterDatesUnderAnyNameAreAskedAbout(t *testing.T) {
	for _, c := range []struct {
		text string
		o    Options
	}{
		{text: "date,recovered\n2015-03-01,2019-08-01\n2016-04-01,\n2016-04-01,still out\n"},
		{text: "date,recovered\n2015-03-01,2019-08\n"},
		{text: "date,recovered\n2015-03-01,20190801\n"},
		{text: "date,recovered\n2015-03-01,13082019\n"},
		{text: "year,recovered\n2015,2019\n"},
		{text: "year,month,day,recovered\n2015,3,1,2 Mar 2015\n"},
		{text: "timestamp,recovered\n1425168000,1564617600\n"},
		{text: "datetime,recovered\n2015-03-01T08:00:00Z,2015-03-01T11:00:00Z\n"},
		{text: "date,recovered\n" + strings.Repeat("2015-03-01,\n", 2*sampleRows) + "2015-03-01,2019-08-01\n"},
		{text: `{"type":"Feature","geometry":null,"properties":{"datetime":"2015-03-01T00:00:00Z","recovered":"2019-08-01"}}`},
		{"deployed,recovered\n2015-03-01,2019-08-01\n", Options{Time: "deployed"}},
	} {
		if got := load(t, c.text, c.o); got.records != nil || !strings.Contains(got.problems(), `--end "recovered"`) {
			t.Errorf("%.80q gives %.200s %s", c.text, got.records, got.problems())
		}
		c.o.End = "recovered"
		if got := load(t, c.text, c.o); !strings.Contains(got.pick("properties.end_datetime"), "201") {
			t.Errorf("%.80q with --end gives %.200s %s", c.text, got.records, got.problems())
		}
		c.o.End = "none"
		if got := load(t, c.text, c.o); got.records == nil || got.bad != nil {
			t.Errorf("%.80q with --end none gives %s", c.text, got.problems())
		}
	}
	for _, text := range []string{
		"date,born\n2015-03-01,2009-08-01\n", "date,updated\n2015-03-01,2019-08-01\n", "date,stamp\n2015-03-01,2015-03-01T10:00:00Z\n",
		"date,gauge\n2015-03-01,01304562\n", "date,depth,count\n2015-03-01,2300,2019.5\n", "date,end_date,checked\n2015-03-01,2016-01-01,2019-08-01\n",
	} {
		if got := load(t, text, Options{}); len(got.records) != 1 {
			t.Errorf("%q gives %s", text, got.problems())
		}
	}
}

func TestTheColumnOfARowsLastChangeIsNoEnd(t *testing.T) {
	if got := load(t, "date,touched\n2015-03-01,2019-08-01\n", Options{Changed: "touched"}); len(got.records) != 1 {
		t.Error(got.problems())
	}
}

func TestAPositionMayStandInAnObject(t *testing.T) {
	const row = `{"id":"e","date":"2020-05-01",`
	checkReadings(t, func(r gjson.Result) string { return r.Get("geometry.coordinates").Raw }, []reading{
		{row + `"location":{"lat":41.25,"lon":3.5}}` + "\n", Options{}, "[3.5,41.25]", ""},
		{row + `"site":{"gps":{"Latitude":"41.25","Longitude":"3.5"}}}` + "\n", Options{}, "[3.5,41.25]", ""},
		{row + `"at":{"n":41.25,"e":3.5}}` + "\n", Options{Lon: "at.e", Lat: "at.n"}, "[3.5,41.25]", ""},
		{row + `"at":[3.5,41.25]}` + "\n", Options{Lon: "at.0", Lat: "at.1"}, "[3.5,41.25]", ""},
		{row + `"lat":1,"lon":2,"home":{"lat":41.25,"lon":3.5}}` + "\n", Options{}, "[2,1]", ""},
		{row + `"from":{"lat":1,"lon":2},"to":{"lat":41.25,"lon":3.5}}` + "\n", Options{}, "", "--lon from.lon --lat from.lat"},
	})
}

func TestAPDFIsNamed(t *testing.T) {
	if got := load(t, "%PDF-1.4\n1 0 obj\n", Options{}); !strings.Contains(got.problems(), "is a PDF") {
		t.Error(got.problems())
	}
}

// The stored records are those that 0.5.0 made of the rows. A row whose id changes, as by --end, must still be known as its record.
func TestARowMeansWhatItsRecordOfAnEarlierReleaseDoes(t *testing.T) {
	const times = `"datetime":"2020-05-01T00:00:00Z","start_datetime":"2020-05-01T00:00:00Z","end_datetime":"2020-05-01T23:59:59.999999Z","date":"2020-05-01",`
	for row, stored := range map[string]string{
		`"title":{"en":"Tides","fr":"Mar\u00e9es"}`:    `"title":"{\"en\":\"Tides\",\"fr\":\"Mar\\u00e9es\"}"`,
		`"keywords":"['salt marsh', 'tides']"`:         `"keywords":["['salt marsh'","'tides']"]`,
		`"keywords":"盐沼，潮汐"`:                           `"keywords":["盐沼，潮汐"]`,
		`"tags":[{"name":"tides","id":1}]`:             `"keywords":["[{\"name\":\"tides\"","\"id\":1}]"],"tags":[{"name":"tides","id":1}]`,
		`"location":{"lat":41.25,"lon":3.5},"depth":2`: `"location":{"lat":41.25,"lon":3.5},"depth":2`,
	} {
		path := filepath.Join(t.TempDir(), "rows")
		if err := os.WriteFile(path, []byte(strings.Repeat(`{"date":"2020-05-01",`+row+"}\n", 2)), 0o600); err != nil {
			t.Fatal(err)
		}
		im, err := Open(t.Context(), path, Options{})
		if err != nil {
			t.Fatal(err)
		}
		made := gjson.Parse(loadFile(t, path, Options{}).records[0])
		if im.Meaning(made) != im.Meaning(gjson.Parse(`{"id":"a","type":"Feature","geometry":null,"properties":{`+times+stored+`}}`)) {
			t.Errorf("%s is not taken for %s", made, stored)
		}
		im.Close()
	}
}
