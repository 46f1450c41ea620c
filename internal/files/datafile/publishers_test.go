package datafile

import (
	"strings"
	"testing"
)

func TestFilesAsTheirPublishersWriteThem(t *testing.T) {
	for _, c := range [][3]string{
		{`{"type":"Feature","id":"a","geometry":null,"assets":{"red":null,"swir":{"href":"null.tif"}},"properties":{"date":"2020"}}`, "assets", `{"swir":{"href":"null.tif"}}`},
		{"id,occurrenceID,eventDate\ne1,o1,2020\ne1,o2,2020\ne2,o3,2020\n", "[id,properties.id]", `["o1","e1"]|["o2","e1"]|["o3","e2"]`},
		{"id,occurrenceID,eventDate\n1,o1,2020\n2,o2,2020\n", "id", "1|2"},
		{`time,latitude[unit="degrees_north"],longitude[unit="degrees_east"]` + "\n2020,41,-104\n", "geometry.coordinates", "[-104,41]"},
		{`time,latitude[units="degrees_north"],longitude[units="degrees_west"]` + "\n2020,41,104\n", "geometry.coordinates", "[-104,41]"},
		{"date,a,b,c,d\n2020,−4.5,.5,-.25,...\n", "properties.[a,b,c,d]", `[-4.5,0.5,-0.25,"..."]`},
	} {
		if r := load(t, c[0], Options{}); r.pick(c[1]) != c[2] || len(r.bad) > 0 {
			t.Errorf("%q: got %s: %s", c[0], r.pick(c[1]), r.problems())
		}
	}
}

func TestOtherFormatsOfGISGetAdviceThatHelps(t *testing.T) {
	for _, head := range []string{"SQLite format 3\x00", "\x00\x00\x27\x0a", "\x03\x7b\x01\x08\x02\x00\x00\x00", "fgb\x03", "\x89HDF\r\n", "<?xml version=\"1.0\"?>\n<kml>"} {
		if r := load(t, head+"rest\n", Options{}); !strings.Contains(r.problems(), "ogr2ogr") {
			t.Errorf("%q: %s", head, r.problems())
		}
	}
}
