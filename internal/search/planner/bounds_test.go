package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// stairs has members with one record each, a year apart. Member 1 has the oldest.
func stairs(t *testing.T) *world {
	w := newWorld(t, 30, 1)
	for m := 1; m < len(w.owners); m++ {
		w.add(m, "r", m*366*24*60, "dune")
	}
	w.publish()
	return w
}

func TestOnlyAManifestThatCountsCanOutrankItsOwner(t *testing.T) {
	w := stairs(t)
	req := w.request("dune", 3)
	req.Page.Count, req.Why = false, []string{"a0001"}
	r, _ := w.search(req)
	if c := r.Coverage; c.Asked > 2*tuned.Leaders || !strings.Contains(c.Verdicts["a0001"], "not asked, since it is outranked") {
		t.Fatalf("%+v", c)
	}

	m := w.owners[1].manifest
	req.After = []Token{{"a0001", m.Version.Incarnation(), m.Seq}}
	if r, _ := w.search(req); !slices.Contains(r.Coverage.OutrankedArchives, "a0001") {
		t.Errorf("with a write that its manifest covers: %+v", r.Coverage)
	}

	// From here on the twin knows of a record that the manifest does not.
	w.add(1, "new", 50*366*24*60, "dune")
	req.After[0].Seq++
	w.search(req)
	req.After = nil
	w.view.Write(func(s *view.State) { s.Entries[1].Vouched = w.now.Add(-manifest.Lease) })
	w.search(req)
	w.owners[1].paused = true
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Partial, "a0001 timeout")
}

func TestThePlannersOwnNewestWriteIsNeverOutranked(t *testing.T) {
	w := stairs(t)
	w.add(0, "old", 0, "dune")
	w.publish()
	w.add(0, "new", 50*366*24*60, "dune")
	req := w.request("dune", 3)
	req.Page.Count, req.After = false, []Token{{Archive: "a0000"}}
	if r, _ := w.search(req); r.Hits[0].ID != "new" {
		t.Errorf("%+v", r.Coverage)
	}
}

// oddRecord is dated near one of a few moments that lie at the edges of the calendar, of 1970 or of a day.
func oddRecord(t *testing.T, random *rand.Rand, id int, moments []record.Time) *record.Record {
	near := func() record.Time {
		step := []time.Duration{0, time.Microsecond, time.Second, 24 * time.Hour, 2000 * time.Hour}[random.IntN(5)]
		at := moments[random.IntN(len(moments))] + record.Time(step.Microseconds()*int64(random.IntN(5)-2))
		return min(max(at, record.MinTime), record.MaxTime)
	}
	times := fmt.Sprintf(`"datetime":%q`, near())
	if a, b := near(), near(); random.IntN(6) == 0 {
		times += fmt.Sprintf(`,"start_datetime":%q,"end_datetime":%q`, min(a, b), max(a, b))
	}
	geometry := []string{"null", `{"type":"Point","coordinates":[1,1]}`, `{"type":"Point","coordinates":[50,1]}`, `{"type":"MultiPoint","coordinates":[[1,1],[-120,60]]}`}
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d","geometry":%s,"properties":{%s,"title":%q}}`,
		id, geometry[random.IntN(4)], times, []string{"dune", "dune grass", "saltmarshes", "reed"}[random.IntN(4)]))
	must(t, err)
	return r
}

func TestPagesUnderRealBoundsEqualOneIndex(t *testing.T) {
	edges := []record.Time{record.MinTime, -1e15, 0, 1.6e15, 1.7e15, 1.79e15, 1.8e15, 4e15, record.MaxTime}
	texts := []string{"", "dune", "dune grass", "grass OR NOT dune", "du*", "saltmarshe*", "reed, " + strings.Repeat("x, ", 70) + "grass"}
	outranked := 0
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 4))
		w := newWorld(t, 5+random.IntN(30), seed)
		var all []*record.Record
		for _, o := range w.owners {
			from := random.IntN(len(edges))
			for id := range random.IntN(12) {
				o.records = append(o.records, oddRecord(t, random, id, edges[from:min(from+1+random.IntN(2), len(edges))]))
			}
			all = append(all, o.records...)
		}
		w.publish()
		for _, o := range w.owners[1:] {
			o.paused = seed%3 == 0 && random.IntN(10) == 0
		}
		for range 20 {
			req, r := w.request(texts[random.IntN(len(texts))], 1+random.IntN(6)), all[random.IntN(len(all))]
			spans := []record.Span{record.AllTime, record.AllTime, {Start: record.MinTime, End: r.Span.Start}, {Start: r.Span.End, End: record.MaxTime}, r.Span}
			if req.Query = query.All(req.Query, query.Overlapping(spans[random.IntN(len(spans))])); random.IntN(2) == 0 {
				req.Query = query.All(req.Query, query.Intersecting(box(t, 0, 0, 2, 2)))
			}
			req.Page.Order = query.Order(random.IntN(2))
			for page := range 3 {
				req.Page.Count = page > 0 && random.IntN(4) == 0
				found, _ := w.search(req)
				if outranked += found.Coverage.Outranked; !found.More {
					break
				}
				req.Page.After = &found.Hits[len(found.Hits)-1].Position
			}
		}
	}
	if outranked < 2000 {
		t.Errorf("only %d archives were outranked", outranked)
	}
}

func TestATokenForAllWritesHoldsBesideOthers(t *testing.T) {
	w := stairs(t)
	m := w.owners[1].manifest
	covered, all := Token{"a0001", m.Version.Incarnation(), m.Seq}, Token{Archive: "a0001"}
	w.add(1, "new", 0, "tern")
	req := w.request("tern", 3)
	req.Query = query.All(req.Query, query.Overlapping(record.Span{End: 1}))
	for _, req.After = range [][]Token{{all}, {covered, all}, {all, covered}} {
		if r, _ := w.search(req); len(r.Hits) != 1 {
			t.Errorf("after %v: %+v", req.After, r.Coverage)
		}
	}
}

func TestASearchMayHaveATokenOfAnotherRunInEachEntry(t *testing.T) {
	w := stairs(t)
	req := w.request("dune", 3)
	for run := range uint64(query.MaxList) {
		req.After = append(req.After, Token{"a0001", run + 1, 1})
	}
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Complete)
}
