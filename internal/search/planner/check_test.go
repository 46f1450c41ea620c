package planner

import (
	"fmt"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/ask"
)

func TestRecordsAreStillCheckedOnceTheGeometryIsSpent(t *testing.T) {
	box, err := geo.BoxShape(0, 0, 10, 10)
	if err != nil {
		t.Fatal(err)
	}
	region, err := geo.NewRegion(box)
	if err != nil {
		t.Fatal(err)
	}
	word, _ := query.ParseText("tide")
	c := newChecker(query.All(word, query.Intersecting(region)), &query.Page{})
	c.edges = maxEdges + 1
	for _, r := range []struct {
		title, point string
		passes       bool
	}{{"tide", "5,5", true}, {"tide", "10,0", true}, {"pool", "5,5", false}, {"tide", "50,5", false}} {
		body := fmt.Appendf(nil, `{"type":"Feature","id":"r","geometry":{"type":"Point","coordinates":[%s]},"properties":{"datetime":"2020-01-01T00:00:00Z","title":%q}}`, r.point, r.title)
		stored, err := record.Parse(body)
		if err != nil {
			t.Fatal(err)
		}
		if err := c.check(&ask.Hit{Rank: c.page.Rank(stored, nil), ID: []byte("r"), Body: stored.JSON}, "a"); (err == nil) != r.passes {
			t.Errorf("%+v: %v", r, err)
		}
	}
}
