package planner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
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
	for edges, want := range map[int]string{20: "a0007 error", 20_000: "a0007 timeout"} {
		w := crowd(t)
		w.perReading = pollUnits * 4 * time.Microsecond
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

func TestAPageThatIsCostlyToCheckEndsAtTheDeadline(t *testing.T) {
	w := crowd(t)
	w.perReading = 200 * time.Microsecond
	for i := range 200 {
		w.add(7, fmt.Sprint("long", i), 0, "dune "+strings.Repeat("sand ", 4000))
	}
	text, err := query.ParseText("dune" + strings.Repeat(" AND -absent", 100))
	must(t, err)
	req := w.request("dune", 1000)
	req.Query, req.Deadline, req.After = text, ask.DefaultDeadline, []Token{{Archive: "a0007"}}
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial, "a0007 timeout")

	req.MinCoverage = 1
	began := w.now.Mono
	r = w.run(req).Finish(w.now)
	if took := w.now.Mono - began; r.Coverage.Status != coverage.Refused || took < req.Deadline/2 || took > req.Deadline+ask.Grace+5*w.perReading {
		t.Errorf("%s after %v", r.Coverage.Status, took)
	}
}

func TestALargeRecordThatIsNotParsedInTimeCostsOnlyItsArchive(t *testing.T) {
	for _, inTime := range []bool{true, false} {
		w := crowd(t)
		w.planner.cfg.Within = func(limit time.Duration, do func()) bool {
			if inTime {
				do()
			} else {
				w.now = w.now.Add(limit)
			}
			return inTime
		}
		w.add(7, "large", 0, "dune "+strings.Repeat("sand ", smallBody))
		req := w.request("dune", 1000)
		req.Deadline, req.After = ask.DefaultDeadline, []Token{{Archive: "a0007"}}
		if r, _ := w.search(req); inTime {
			wantMissing(t, r, coverage.Complete)
		} else {
			wantMissing(t, r, coverage.Partial, "a0007 timeout")
		}
	}
}

func TestAnArchiveOfTheLastReleaseMatchesAndRanksByItsOwnWords(t *testing.T) {
	for _, c := range []struct{ title, words, q string }{
		{"dune &amp; marsh", "dune amp marsh", "dune"},
		{"dune of the C&ocirc;te", "dune of the c ocirc te", "dune AND -côte"},
		{"dune \u06a9\u06cc\u0634", "dune \u06a9\u06cc\u0634", "dune"},
		{"dune of 20㎞", "dune of 20", "dune AND -20km"},
	} {
		for _, order := range []query.Order{query.Newest, query.Relevance} {
			w := newWorld(t, 3, 1)
			w.add(1, "reread", 9, c.title)
			w.owners[1].records[len(w.owners[1].records)-1].Text = c.words
			w.publish()
			req := w.request(c.q, 10)
			req.Page.Order = order
			if r, _ := w.search(req); r.Coverage.Status != coverage.Complete || len(r.Hits) != 1 {
				t.Errorf("%q in order %v finds %d of %q, and misses %v", c.q, order, len(r.Hits), c.title, r.Coverage.Missing)
			}
		}
	}
}
