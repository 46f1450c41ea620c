package cells

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

func TestATableKeepsItsUnplacedRecordsApartHoweverItIsWidened(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	var all Set
	var spans []record.Span
	for i := range 1500 {
		var s Set
		moment := record.Time(random.Int64N(1 << 51))
		lon, lat := random.Float64()*360-180, min(random.Float64()*200-90, 90)
		if span := (record.Span{Start: moment, End: moment}); i > 500 && i%50 == 0 {
			s.AddUnplaced(span)
			spans = append(spans, span)
		} else {
			s.Add(geo.Box{West: lon, South: lat, East: lon, North: lat}, span)
		}
		table.Widen(&s)
		if all.Merge(&s); i%400 == 0 {
			all.Normalize()
			table = NewTable(all.List(100))
		}
		if spans == nil && table.HasUnplaced(record.AllTime) {
			t.Fatalf("step %d: a table of placed records may have others", i)
		}
		for _, span := range spans {
			if !table.HasUnplaced(span) {
				t.Fatalf("step %d: the record of %v is lost", i, span)
			}
		}
	}
}
