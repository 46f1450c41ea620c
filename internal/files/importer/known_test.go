package importer

import (
	"testing"

	"tidewater/internal/model/record"
)

// Each of these files has a second reading that nothing in it shows to the importer. They are expected to fail.
func TestKnownMisreadings(t *testing.T) {
	for name, c := range map[string]struct {
		text    string
		options Options
	}{
		"a datum in a bare name":                   {"date,lat_Kertau,lon_Kertau\n2020,3.1,101.7\n", Options{Lat: "lat_Kertau", Lon: "lon_Kertau"}},
		"minutes with a point, under a short name": {"date,hour,min\n2020-01-01,9.0,30.0\n", Options{}},
		"a stand-in date of the row's own year":    {"date,time\n1970-06-01,1970-01-01 09:30:00\n", Options{}},
		"a span from 1970 beside a year and month": {"start,end,year,month\n1970-01-01 00:00,2020-12-31 00:00,2015,6\n", Options{}},
		"two stray quotes in only text":            {"id,title\na,\"Big rock\nb,pipe of 3\"\nc,Pier\n", Options{Undated: "2020"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := load(t, c.text, c.options)
			if r.err != nil || len(r.bad) > 0 {
				t.Fatalf("it is now refused, so move it among the other readings: %s", r.problems())
			}
			t.Logf("fails as expected: it loads in silence as %s", r.records[len(r.records)-1])
		})
	}
}

// The API takes such a record, but in an export it looks like one whose datetime was edited without its span.
func TestKnownRefusalOfAnExportedRecord(t *testing.T) {
	rec, err := record.Parse([]byte(`{"type":"Feature","id":"a","geometry":null,"properties":` +
		`{"datetime":"2021-01-01T00:00:00Z","start_datetime":"2020-01-01T00:00:00Z","end_datetime":"2020-02-01T00:00:00Z"}}`))
	if err != nil {
		t.Fatal(err)
	}
	r := load(t, string(record.AppendItem(nil, rec.JSON, "harbor", rec.ID, "http://node"))+"\n", Options{})
	if len(r.bad) != 1 {
		t.Fatalf("it is no longer listed, so make this an ordinary test: %s", r.problems())
	}
	t.Logf("fails as expected: %s", r.problems())
}
