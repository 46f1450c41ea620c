package importer

import "testing"

// Each of these files has a second reading that nothing in it shows to the importer. They are expected to fail.
func TestKnownMisreadings(t *testing.T) {
	for name, c := range map[string]struct {
		text    string
		options Options
	}{
		"a datum in a bare name":        {"date,lat_Kertau,lon_Kertau\n2020,3.1,101.7\n", Options{Lat: "lat_Kertau", Lon: "lon_Kertau"}},
		"two stray quotes in only text": {"id,title\na,\"Big rock\nb,pipe of 3\"\nc,Pier\n", Options{Undated: "2020"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := load(t, c.text, c.options)
			if r.err != nil || len(r.bad) > 0 {
				t.Fatalf("it is now refused, so move it among the other readings: %s", r.problems())
			}
			t.Logf("fails as expected: it loads in silence as %s", r.records)
		})
	}
}
