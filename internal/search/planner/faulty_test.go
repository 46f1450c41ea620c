package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// sends makes an owner answer every search with one hit.
func sends(rank int64, id, body string) func(ask.Op, *ask.Reply) {
	return func(op ask.Op, r *ask.Reply) {
		if op == ask.OpSearch {
			r.Payload = ask.AppendHit(ask.AppendHits(nil, false, 1), rank, id, []byte(body))
		}
	}
}

func box(t testing.TB, west, south, east, north float64) *geo.Region {
	shape, errShape := geo.BoxShape(west, south, east, north)
	region, err := geo.NewRegion(shape)
	if errShape != nil || err != nil {
		t.Fatal(errShape, err)
	}
	return region
}

func feature(id, geometry, properties string) string {
	return `{"type":"Feature","id":"` + id + `","geometry":` + geometry + `,"properties":{"datetime":"2100-01-01T00:00:00Z",` + properties + `}}`
}

func TestABuggyMembersRecordsNeverReachAPage(t *testing.T) {
	const here, there, dune = `{"type":"Point","coordinates":[1,1]}`, `{"type":"Point","coordinates":[9,9]}`, `"title":"dune","keywords":["sand"]`
	rank, long := time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), strings.Repeat("x", 900<<10)
	bay := box(t, 0, 0, 2, 2)
	for name, c := range map[string]struct {
		alter func(ask.Op, *ask.Reply)
		also  *query.Query
		order query.Order
		sound bool
	}{
		"sound":               {alter: sends(rank, "x", feature("x", here, dune)), also: query.All(query.Inside(bay), query.AnyTag(record.KeywordTerm("sand"))), sound: true},
		"marked text":         {alter: sends(rank, "x", feature("x", here, `"soil":"dune","`+record.TextProperty+`":["soil"]`)), sound: true},
		"another word":        {alter: sends(rank, "x", feature("x", here, `"title":"dunes"`))},
		"another place":       {alter: sends(rank, "x", feature("x", there, dune)), also: query.Intersecting(bay)},
		"another time":        {alter: sends(rank, "x", feature("x", here, dune)), also: query.Overlapping(record.Span{End: 1e15})},
		"another tag":         {alter: sends(rank, "x", feature("x", here, dune)), also: query.AnyTag(record.KeywordTerm("mud"))},
		"an id not asked for": {alter: sends(rank, "x", feature("x", here, dune)), also: query.AnyID("r1")},
		"another id":          {alter: sends(rank, "y", feature("x", here, dune))},
		"a huge id":           {alter: sends(rank, long, feature(long, here, dune))},
		"not a Feature":       {alter: sends(rank, "x", `{"type":"Topology","id":"x"}`)},
		"a false rank":        {alter: sends(rank+1, "x", feature("x", here, dune))},
		"the wrong way":       {alter: sends(rank, "x", feature("x", here, dune)), order: query.Oldest},
		"a false score":       {alter: sends(1<<40, "x", feature("x", here, dune)), order: query.Relevance},
		"padding": {alter: func(op ask.Op, r *ask.Reply) {
			if op == ask.OpSearch {
				r.Payload = wire.AppendBlob(r.Payload, 99*wire.Field|wire.Blob, long)
			}
		}},
		"another's name": {alter: sends(rank, "x", `{"collection":"a0001",`+feature("x", here, dune)[1:])},
	} {
		t.Run(name, func(t *testing.T) {
			w := crowd(t)
			w.owners[7].alter = c.alter
			req := w.request("dune", 20)
			req.Query, req.Page.Order = query.All(req.Query, c.also), c.order
			if c.sound {
				if r := w.run(req).Finish(w.now); r.Coverage.Status != coverage.Complete || r.Hits[0].ID != "x" || w.blamed != nil {
					t.Errorf("blamed %v: %+v", w.blamed, r.Coverage)
				}
				return
			}
			r, _ := w.search(req)
			if wantMissing(t, r, coverage.Partial, "a0007 error"); !slices.Equal(w.blamed, []string{"a0007"}) || w.planner.Stats.BadReplies.Load() != 1 {
				t.Errorf("blamed %v", w.blamed)
			}
		})
	}
}

func TestAnotherReleaseIsUnsupportedAndNotBlamed(t *testing.T) {
	later := wire.AppendUint(nil, 99*wire.Field|wire.Required, 1)
	for name, spoil := range map[string]func(*owner){
		"it says so":        func(o *owner) { o.alter = func(_ ask.Op, r *ask.Reply) { r.Status = ask.Unsupported } },
		"its hits say more": func(o *owner) { o.alter = func(_ ask.Op, r *ask.Reply) { r.Payload = append(r.Payload, later...) } },
		"its link is old":   func(o *owner) { o.paused, o.link = true, wire.Path{State: wire.Down, Unsupported: true} },
	} {
		t.Run(name, func(t *testing.T) {
			w := crowd(t)
			spoil(w.owners[7])
			r, _ := w.search(w.request("dune", 20))
			if wantMissing(t, r, coverage.Partial, "a0007 unsupported"); w.blamed != nil {
				t.Errorf("blamed %v", w.blamed)
			}
		})
	}
}

// Member 8 has neither word. In the others, "tern" is far rarer than "dune".
func TestImpossibleStatisticsNeitherRefuseNorSwayASearch(t *testing.T) {
	weights := func(liar int, stats *ask.Stats) query.Weights {
		w := newWorld(t, 9, 1)
		for m := range w.owners {
			for i := range 20 {
				w.add(m, fmt.Sprint(i), 0, []string{"dune grass", "reed bed"}[max(i%2, m/8)])
			}
		}
		w.add(4, "c", 0, "tern")
		w.publish()
		stats.Seq, stats.Incarnation = w.owners[liar].manifest.Seq, w.owners[liar].manifest.Version.Incarnation()
		w.owners[liar].alter = func(op ask.Op, r *ask.Reply) {
			if op == ask.OpStats {
				r.Payload = stats.Append(nil)
			}
		}
		req := w.request("dune OR tern", 5)
		req.Page.Order, req.MinCoverage = query.Relevance, 1
		r, _ := w.search(req)
		if r.Coverage.Status != coverage.Complete || r.Hits[0].ID != "c" || slices.Contains(w.blamed, w.owners[liar].archive) == (stats.Records == 0) || len(w.blamed) > 1 {
			t.Fatalf("%+v from member %d: blamed %v, %+v", stats, liar, w.blamed, r.Coverage)
		}
		return r.Weights
	}
	for _, liar := range []int{3, 8} {
		without := weights(liar, &ask.Stats{Holding: []int64{0, 0}})
		for _, stats := range []*ask.Stats{
			{Records: 1, Words: 1 << 52, Holding: []int64{0, 0}},
			{Records: 1 << 42, Words: 1 << 52, Holding: []int64{0, 1 << 42}},
			{Records: 1 << 42, Words: 1, Holding: []int64{1 << 42, 0}},
			{Records: 1 << 42, Words: 1 << 52, Holding: []int64{0, 0}},
		} {
			if got := weights(liar, stats); got.MeanWords != without.MeanWords || !slices.Equal(got.IDF, without.IDF) {
				t.Errorf("member %d's %+v turns %+v into %+v", liar, stats, without, got)
			}
		}
	}
}

// After a loss, a member counts its writes from an earlier number, while others still hold its manifest from before.
func TestStatisticsOfALaterIncarnationAreNotHeldAgainstAnEarlierManifest(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.add(1, "a", 0, "dune")
	w.add(2, "b", 0, "dune grass")
	w.publish()
	m := w.owners[2].manifest
	w.owners[2].alter = func(op ask.Op, r *ask.Reply) {
		if op == ask.OpStats {
			r.Payload = (&ask.Stats{Records: 99, Words: 990, Holding: []int64{1}, Seq: m.Seq, Incarnation: m.Version.Incarnation() + 1}).Append(nil)
		}
	}
	req := w.request("dune", 5)
	req.Page.Order = query.Relevance
	if r, _ := w.search(req); len(w.blamed) > 0 || r.Weights.MeanWords < 9 {
		t.Errorf("blamed %v, and weighed by %+v", w.blamed, r.Weights)
	}
}

func TestASearchThatRaisesItsDeadlineWaitsForAConnectedMember(t *testing.T) {
	w := crowd(t)
	slow, req := w.owners[5], w.request("dune", 20)
	slow.delay = 2 * time.Second
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial, "a0005 timeout")
	req.Deadline = 5 * time.Second
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Complete)
	slow.paused, slow.link.State = true, wire.Down
	r, took := w.search(req)
	if wantMissing(t, r, coverage.Partial, "a0005 unreachable"); took > 100*time.Millisecond {
		t.Errorf("waited %v for a member with no connection", took)
	}
}

// BenchmarkCheck is what a search pays for each record on its page.
func BenchmarkCheck(b *testing.B) {
	c, err := corpus.New(corpus.Spec{Seed: 1, Archives: 10, Records: 10_000})
	if err != nil {
		b.Fatal(err)
	}
	text, _ := query.ParseText("-unheard")
	q, page := query.All(text, query.Intersecting(box(b, -180, -90, 180, 90))), new(query.Page)
	var hits []ask.Hit
	size := 0
	for i := range uint64(c.Members[0].Size) {
		var drawn corpus.Record
		c.Fill(&drawn, corpus.Version{Key: corpus.Key{Index: i}})
		if r, _ := record.Parse(c.AppendJSON(nil, &drawn)); q.Match(r) {
			hits, size = append(hits, ask.Hit{Rank: page.Rank(r, nil), ID: []byte(r.ID), Body: r.JSON}), size+len(r.JSON)
		}
	}
	b.SetBytes(int64(size / len(hits)))
	b.ReportAllocs()
	checker := newChecker(&job{Request: Request{Query: q, Page: *page}, clock: clock.System()})
	for i := 0; b.Loop(); i++ {
		if err := checker.check(hits[i%len(hits)], "a", 0, time.Hour).err; err != nil {
			b.Fatal(err)
		}
	}
}
