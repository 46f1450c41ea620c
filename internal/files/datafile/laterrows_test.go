package datafile

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestLaterRowsHaveASayInHowAColumnIsRead(t *testing.T) {
	const when, where = "properties.datetime", "geometry.coordinates"
	for _, c := range []struct {
		header, early, late string
		row                 int
		path, want          string
	}{
		{"date,time (hhmmss)\n", "2021-03-14,130\n", "2021-03-14,143000\n", 0, when, "2021-03-14T00:01:30Z"},
		{"date,time\n", "2021-03-14,130\n", "2021-03-14,999999\n", 0, when, "2021-03-14T01:30:00Z"},
		{"date,time\n", "2021-03-14,0130\n", "2021-03-14,143000\n", 0, when, "2021-03-14T01:30:00Z"},
		{"date,lat,N/S,lon,E/W\n", "1921-03-14,,,,\n", "2021-03-14,41,S,70,W\n", -1, where, "[-70,-41]"},
		{"date,lat_deg,lat_min,lon_deg,lon_min\n", "2021-03-14,41.5,,-70.5,\n", "2021-03-14,41,30,-70,30\n", -1, where, "[-70.5,41.5]"},
		{"date,lat_lon\n", "2021-03-14,\n", "2021-03-14,41.5 -70\n", -1, where, "[-70,41.5]"},
		{"date,time,tz_cd\n", "1921-03-14,,\n", "2021-03-14,10:00,EST\n", -1, when, "2021-03-14T15:00:00Z"},
		// One late cell changes no other row.
		{"date,time (hhmm)\n", "2021-03-14,1659\n", "2021-03-14,14300\n", 0, when, "2021-03-14T16:59:00Z"},
		{"time,time_units\n", "1600000000,\n", "5,seconds since 2020-01-01\n", 0, when, "2020-09-13T12:26:40Z"},
		{"date,lat,lon,hemisphere\n", "2021,41,-70,\n", "2021,41,-70,N\n", 0, where, "[-70,41]"},
		{"year,modified\n", "1900,\n", "1900,2021-03-14\n", 0, when, "1900-01-01T00:00:00Z"},
		{"date,time,timezone\n", "2021-03-14,10:30,\n", "2021-03-14,10:30,EST\n", 0, when, "2021-03-14T10:30:00Z"},
		{"date;count;gear\n", "2021;1.250;\n", "2021;1.250;3,4\n", 0, "properties.count", "1.25"},
	} {
		r := load(t, c.header+strings.Repeat(c.early, sampleRows+100)+c.late, Options{})
		if len(r.records) <= sampleRows {
			t.Fatalf("%q: %s", c.late, r.problems())
		}
		if got := gjson.Get(r.records[(c.row+len(r.records))%len(r.records)], c.path).String(); got != c.want {
			t.Errorf("%q before %q gave %s, not %s", c.early, c.late, got, c.want)
		}
	}
	r := load(t, "time,time_units\n"+strings.Repeat("5,days since 2000-01-01\n", sampleRows+100)+"5,days since 2020-01-01\n", Options{})
	if len(r.records) != sampleRows+100 || !strings.Contains(r.problems(), "differs from row to row") {
		t.Errorf("two epochs gave %d records: %s", len(r.records), r.problems())
	}
}

func TestAPropertyThatTheFirstObjectsLackCompletesItsOwn(t *testing.T) {
	const early = `{"date":"2020-01-01 10:00","lat":1,"lon":2}` + "\n"
	for late, want := range map[string]string{
		`"lat":1,"lon":2,"lon_hem":"W"`:           `[[-2,1],"2020-01-01T10:00:00Z"]`,
		`"lat":1,"lon":2,"N/S":"S","E/W":"W"`:     `[[-2,-1],"2020-01-01T10:00:00Z"]`,
		`"lat":1,"lon":2,"lat_min":30`:            `[[2,1.5],"2020-01-01T10:00:00Z"]`,
		`"lat":1,"lon":2,"min_lat":1,"max_lat":3`: `[[2,1],"2020-01-01T10:00:00Z"]`,
		`"lat":1,"lon":2,"timezone":"EST"`:        `[[2,1],"2020-01-01T15:00:00Z"]`,
		`"lat":1,"lon":2,"wind_dir":"W","min":30`: `[[2,1],"2020-01-01T10:00:00Z"]`,
	} {
		r := load(t, strings.Repeat(early, sampleRows+1)+`{"date":"2020-01-01 10:00",`+late+"}\n", Options{})
		if len(r.records) != sampleRows+2 {
			t.Fatalf("%s: %s", late, r.problems())
		}
		if got := gjson.Get(r.records[sampleRows+1], "[geometry.coordinates,properties.datetime]").Raw; got != want {
			t.Errorf("%s gave %s, not %s", late, got, want)
		}
		if alone := load(t, early, Options{}); r.records[0] != alone.records[0] {
			t.Errorf("%s changed the first record to %s", late, r.records[0])
		}
	}
}

// A logger that starts at midnight and drops leading zeros writes its first time of five digits after an hour.
func TestSecondsThatShowLateAreNotPassedInSilence(t *testing.T) {
	for header, bad := range map[string]int{"time": 1, "time (hhmm)": 0, "time (hhmmss)": 0} {
		r := load(t, "date,"+header+"\n"+strings.Repeat("2020-01-01,130\n", sampleRows)+"2020-01-01,143000\n", Options{})
		if len(r.bad) != bad || len(r.records) != sampleRows+1-bad || bad > 0 && !strings.Contains(r.problems(), "(hhmmss)") {
			t.Errorf("%s gave %d records: %s", header, len(r.records), r.problems())
		}
	}
}
