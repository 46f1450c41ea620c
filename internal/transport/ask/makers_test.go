package ask

import (
	"reflect"
	"testing"

	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
)

func TestAPlaceTravelsWithTheWholeOfItsMakers(t *testing.T) {
	place := changes.Place{Point: changes.Point{Seq: 1, Maker: 0xfedcba9876}, Open: &changes.Open{End: changes.Point{Seq: 2, Maker: 0xf123456789}}}
	if s, err := ParseSearch((&Search{Since: &place, Query: query.All().Append(nil)}).Append(nil)); err != nil || !reflect.DeepEqual(s.Since, &place) {
		t.Errorf("asked since %+v: %v", s.Since, err)
	}
	if c, err := ParseChanges((&Changes{Outcome: Whole, Next: place}).Append(nil), "a", 1); err != nil || !reflect.DeepEqual(c.Next, place) {
		t.Errorf("the next is %+v: %v", c.Next, err)
	}
}
