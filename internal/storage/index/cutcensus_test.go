package index

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

func TestAPieceOfACutTellsOnlyOfItsOwnRecords(t *testing.T) {
	var records []*record.Record
	for i := range 400 {
		name := "depth"
		if i == 0 {
			name = "informant"
		}
		records = append(records, must(record.Parse(fmt.Appendf(nil,
			`{"type":"Feature","id":"r%d","geometry":{"type":"Point","coordinates":[%d,0]},"properties":{"datetime":"2024-03-01T10:00:00Z",%q:1}}`, i, i/4, name))))
	}
	a := new(archive)
	a.write(records, nil)
	if a.cut(RegionsOf(a.bounds(), 100), 100, 2); len(a.parts) < 2 {
		t.Fatal("there is one piece")
	}
	for i, part := range a.parts {
		census := must(part.Source.(*Segment).readOutlines()).Of[property.Public].Properties.Pack()
		has := slices.ContainsFunc(a.records[i], func(r *record.Record) bool { return r.ID == "r0" })
		if census.MayHave("informant", ^property.Type(0)) != has {
			t.Errorf("piece %d has the record: %v, and its census says otherwise", i, has)
		}
	}
}
