package manifest_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
)

func event(id int, properties string) []*record.Record {
	return []*record.Record{must(record.Parse(fmt.Appendf(nil,
		`{"type":"Feature","id":"e%d","properties":{"datetime":"2020-01-01T00:00:00Z",%s}}`, id, properties)))}
}

func TestPropertiesRuleAnArchiveOut(t *testing.T) {
	o := newOwner()
	o.write(event(1, `"mag":3.9,"type":"Quarry blast","felt":false,"updated":"2021-05-05"`))
	o.write(event(2, `"mag":-0.5,"type":"earthquake"`))
	m := pull(nil, o.settle())
	for filter, want := range map[string]manifest.Cause{
		"mag >= 4": manifest.Properties, "mag >= 3.9": manifest.None, "mag < -0.6": manifest.Properties, "mag = 'big'": manifest.Properties,
		"depth <> 1": manifest.Properties, "depth IS NOT NULL": manifest.Properties, "depth IS NULL": manifest.None,
		"type IN ('wreck', 'spill')": manifest.Properties, "CASEI(type) = 'quarry blast'": manifest.None, "type LIKE '%x'": manifest.None,
		"felt = true": manifest.Properties, "updated > DATE('2021-06-01')": manifest.Properties,
		"mag > 4 OR depth > 1": manifest.Properties, "mag > 4 OR title = 'x'": manifest.None, "mag > 1 AND depth > 1": manifest.Properties,
		"datetime > DATE('2021-01-01')": manifest.Time,
	} {
		if got := prunerOf(must(cql2.Text(filter))).Judge(m, kept{}).Cause; got != want {
			t.Errorf("%s: %v, want %v", filter, got, want)
		}
	}
}

func TestACountersRangeSeldomChanges(t *testing.T) {
	o, changes := newOwner(), 0
	for i := 1000; i < 4000; i++ {
		before := string(o.Properties())
		o.write(event(0, fmt.Sprintf(`"serial":%d,"logged":%q,"station":"s%d"`, i, time.Unix(int64(i)*60, 0).UTC().Format(time.RFC3339), i%3)))
		if string(o.Properties()) != before && i >= 2000 {
			changes++
		}
	}
	if size := len(o.Properties()); changes > 16 || size > 80 {
		t.Errorf("as a counter doubled, the census changed %d times, and it has %d bytes", changes, size)
	}
}
