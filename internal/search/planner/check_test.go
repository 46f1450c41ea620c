package planner

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
)

// zigzag is a line of n long edges, each of which lies in the boxes of all the others, and of those of the next zigzag.
func zigzag(n int, offset float64) string {
	points := make([]string, n)
	for i := range points {
		points[i] = fmt.Sprintf("[%.6f,%d]", offset+float64(i)/1e5+float64(i%2*50), i%2*50)
	}
	return `{"type":"LineString","coordinates":[` + strings.Join(points, ",") + `]}`
}

func TestAFootprintThatIsCostlyToCheckNeverPassesUnchecked(t *testing.T) {
	area, err := record.Parse([]byte(feature("a", zigzag(3000, 0), `"title":""`)))
	if err != nil {
		t.Fatal(err)
	}
	region, err := geo.NewRegion(area.Shape)
	if err != nil {
		t.Fatal(err)
	}
	for edges, want := range map[int]string{1000: "a0007 error", 20_000: "a0007 timeout"} {
		w := crowd(t)
		beside, _ := record.Parse([]byte(feature("x", zigzag(edges, 1), `"title":"dune"`)))
		w.add(7, "x", 0, "dune")
		w.owners[7].alter = sends(new(query.Page).Rank(beside, nil), "x", string(beside.JSON))
		req := w.request("dune", 20)
		req.Query, req.Deadline = query.All(req.Query, query.Intersecting(region)), ask.DefaultDeadline
		req.After = []Token{{Archive: "a0007"}}
		r, _ := w.search(req)
		wantMissing(t, r, coverage.Partial, want)
	}
}
