package planner

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// crowd has more members than a narrow search, each with three records. Member 7 has the newest twenty.
func crowd(t *testing.T) *world {
	w := newWorld(t, 80, 1)
	for m := range w.owners {
		for i := range 3 {
			w.add(m, fmt.Sprint("r", i), m+100*i, "dune")
		}
	}
	for i := range 20 {
		w.add(7, fmt.Sprint("new", i), 1000+i, "dune")
	}
	return w
}

func TestPagesEqualOneIndex(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		w := newWorld(t, 1+random.IntN(90), seed)
		for i := range random.IntN(200) {
			w.add(random.IntN(1+random.IntN(len(w.owners))), fmt.Sprint(i), random.IntN(12), []string{"dune", "marsh"}[random.IntN(2)])
		}
		for _, o := range w.owners[1:] {
			o.link.RTT = time.Duration(1+random.IntN(200)) * time.Millisecond
			o.paused = seed%3 == 0 && random.IntN(10) == 0
		}
		req := w.request("dune", 1+random.IntN(30))
		for more := true; more; {
			r, _ := w.search(req)
			if seed%3 != 0 && (r.Coverage.Status != coverage.Complete || int(r.Count) != len(scan(req.Query, query.Page{}, w.owners...))) {
				t.Fatalf("seed %d: count %d, %+v", seed, r.Count, r.Coverage)
			}
			if more = r.More; more {
				req.Page.After = &r.Hits[len(r.Hits)-1].Position
			}
		}
	}
}

func TestWinnersDeletedBetweenRoundsAreRefilled(t *testing.T) {
	w := crowd(t)
	w.owners[7].before = func(round int) {
		if round == 2 {
			w.owners[7].records = w.owners[7].records[:8]
		}
	}
	r, _ := w.search(w.request("dune", 20))
	wantMissing(t, r, coverage.Complete)
	if w.owners[7].asks != 2 || w.owners[3].asks != 1 {
		t.Errorf("a winner was asked %d times and a loser %d", w.owners[7].asks, w.owners[3].asks)
	}
}

func TestCountIsOfTheSameMomentAsThePage(t *testing.T) {
	w := crowd(t)
	w.owners[7].before = func(round int) {
		if round == 2 {
			w.add(7, "late", 2000, "dune")
		}
	}
	req := w.request("dune", 20)
	if r, _ := w.search(req); r.Hits[0].ID != "late" || int(r.Count) != len(scan(req.Query, query.Page{}, w.owners...)) {
		t.Errorf("the page starts with %s, and the count is %d", r.Hits[0].ID, r.Count)
	}
}

func TestNodeThatStopsBetweenRoundsIsTheOnlyOneMissing(t *testing.T) {
	w := crowd(t)
	w.owners[7].before = func(round int) { w.owners[7].paused = round == 2 }
	r, _ := w.search(w.request("dune", 20))
	wantMissing(t, r, coverage.Partial, "a0007 timeout")
}

func TestStragglersDoNotSetOffWavesOfFetches(t *testing.T) {
	w := crowd(t)
	w.owners[5].paused = true
	w.search(w.request("dune", 30))
	if n := w.planner.Stats.Refetches.Load(); n > 11 {
		t.Errorf("%d nodes were asked again, and 11 had winners", n)
	}
	w = crowd(t)
	w.owners[7].before = func(round int) { w.owners[7].paused = round == 2 }
	w.search(w.request("dune", 20))
	if n := w.planner.Stats.Refetches.Load(); n > 21 {
		t.Errorf("%d nodes were asked again, to stand in for one", n)
	}
}

func TestStoppedNodeCostsOneDeadline(t *testing.T) {
	w := crowd(t)
	w.owners[5].paused = true
	req := w.request("dune", 20)
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial, "a0005 timeout")
	req.MinCoverage = 1
	r, took := w.search(req)
	if wantMissing(t, r, coverage.Refused, "a0005 timeout"); took > 50*time.Millisecond {
		t.Errorf("waited %v for a node known to have stopped", took)
	}
	w.owners[5].paused = false
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Complete)
}

func TestSilentNodeThatIgnoredAnAskAddsNoWaitUntilItReplies(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.add(1, "a", 0, "dune")
	w.publish()
	w.now = w.now.Add(30 * time.Second)
	far, req := w.owners[1], w.request("dune", 20)
	far.paused, far.link.RTT = true, 200*time.Millisecond
	w.search(req)
	r, took := w.search(req)
	if wantMissing(t, r, coverage.Partial, "a0001 timeout"); took > 5*time.Millisecond {
		t.Errorf("waited %v", took)
	}
	must(t, w.planner.Receive(w.now, 1, (&ask.Reply{Status: ask.Busy}).Append(nil)))
	far.paused = false
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Complete)
}

func TestPlannerThatWakesLateReturnsNoRecords(t *testing.T) {
	w := crowd(t)
	req := w.request("dune", 20)
	began := w.now
	r := w.run(req).Finish(began.Add(req.Deadline + ask.Grace + 1))
	if len(r.Hits) > 0 || r.Coverage.Answered > 0 || r.Coverage.Status == coverage.Complete {
		t.Errorf("%d records, %+v", len(r.Hits), r.Coverage.Status)
	}
}

func TestBadRepliesMakeOnlyTheirSenderMissing(t *testing.T) {
	hits := func(more bool, body string, ranks ...int64) func(ask.Op, *ask.Reply) {
		return func(_ ask.Op, r *ask.Reply) {
			r.Payload = ask.AppendHits(nil, more, 0)
			for _, rank := range ranks {
				r.Payload = ask.AppendHit(r.Payload, rank<<50, "x", []byte(body))
			}
		}
	}
	for name, c := range map[string]struct {
		alter func(ask.Op, *ask.Reply)
		why   coverage.Reason
	}{
		"busy":                 {func(_ ask.Op, r *ask.Reply) { r.Status = ask.Busy }, coverage.Busy},
		"recovering":           {func(_ ask.Op, r *ask.Reply) { r.Status = ask.Recovering }, coverage.Recovering},
		"cut short":            {func(_ ask.Op, r *ask.Reply) { r.Payload = r.Payload[:len(r.Payload)-1] }, coverage.Failed},
		"answers for another":  {func(_ ask.Op, r *ask.Reply) { r.ID++ }, coverage.TimedOut},
		"out of order":         {hits(false, "", 1, 2), coverage.Failed},
		"short, yet more":      {hits(true, "", 1), coverage.Failed},
		"never sends a record": {hits(false, "", 1), coverage.Failed},
		"broken JSON":          {hits(false, `{"a":1},{"collection":"a0001"}`, 1), coverage.Failed},
	} {
		t.Run(name, func(t *testing.T) {
			w := crowd(t)
			w.owners[7].alter = c.alter
			r, _ := w.search(w.request("dune", 20))
			wantMissing(t, r, coverage.Partial, "a0007 "+string(c.why))
		})
	}
}

func TestNewerRosterElsewhereForbidsComplete(t *testing.T) {
	w := newWorld(t, 5, 1)
	for _, o := range w.owners[1:4] {
		o.alter = func(_ ask.Op, r *ask.Reply) { r.Roster++ }
	}
	req := w.request("dune", 5)
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial)
	req.MinCoverage = 1
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Refused)
	req.Archives.Only = []string{"a0002"} // which may have another node by now
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Refused)
	req.Archives.Only = []string{"a0000"}
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Complete)
}

func TestSilentNodeIsEligibleAndMarked(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.add(1, "r", 0, "dune")
	w.publish()
	req := w.request("marsh", 5)
	req.Query = query.All(req.Query, query.Overlapping(record.Span{Start: 1e15, End: record.MaxTime}))
	if r, _ := w.search(req); r.Coverage.Eligible != 0 {
		t.Errorf("with live beats: %+v", r.Coverage)
	}
	req.After = []Token{{"a0001", 1, 2}, {"newcomer", 1, 1}}
	r, _ := w.search(req)
	if wantMissing(t, r, coverage.Partial, "newcomer unreachable"); r.Coverage.Answered != 1 || r.Coverage.Members != len(w.owners)+1 {
		t.Errorf("with a write that the manifest lacks: %+v", r.Coverage)
	}

	req.After, w.now = nil, w.now.Add(30*time.Second)
	w.owners[1].paused, w.owners[1].link.State = true, wire.Down
	r, took := w.search(req)
	if wantMissing(t, r, coverage.Partial, "a0001 unreachable"); !r.Coverage.Missing[0].Stale || took > time.Millisecond {
		t.Errorf("after %v: %+v", took, r.Coverage)
	}
}

func TestWeightsReflectTheWholeAlliance(t *testing.T) {
	w := newWorld(t, 9, 1)
	for m := range w.owners {
		w.add(m, "a", 0, "dune")
		w.add(m, "b", 0, "reed")
	}
	w.add(4, "c", 0, "dune tern")
	w.publish()
	req := w.request("dune AND tern", 5)
	req.Page.Order = query.Relevance
	r, _ := w.search(req)
	if idf := r.Weights.IDF; len(idf) != 2 || idf[0] != query.IDF(19, 10) || idf[1] != query.IDF(19, 1) {
		t.Errorf("weights %v, want those of 10 and 1 in 19 records", idf)
	}
}

func TestAHugeQueryIsSentInSteps(t *testing.T) {
	w := crowd(t)
	w.owners[1].link.RTT = tuned.Distant // so that nobody waits for a floor
	req := w.request("dune", 20)
	ids := []string{"r1"}
	for i := range 300 {
		ids = append(ids, fmt.Sprintf("x%01000d", i))
	}
	req.Query = query.All(req.Query, query.AnyID(ids...))
	s := w.planner.Start(w.now, req, func() {})
	if wait, done := s.Step(w.now); wait != 0 || done || len(w.mail) == 0 || len(w.mail) > 4 {
		t.Errorf("the first step sent %d asks, and says to wait %v", len(w.mail), wait)
	}
	s.Finish(w.now)
	if r, _ := w.search(req); r.Coverage.Status != coverage.Complete || r.Coverage.Answered != len(w.owners) {
		t.Errorf("%+v", r.Coverage)
	}
}

func TestAWithheldPageIsCoveredLikeThatOfAPlannerThatWakesLate(t *testing.T) {
	w := crowd(t)
	req := w.request("dune", 20)
	req.Explain = true
	found := w.run(req).Finish(w.now)
	began := w.now
	late, withheld := w.run(req).Finish(began.Add(req.Deadline+ask.Grace+1)), found.Withheld()
	late.Coverage.AsOf = found.Coverage.AsOf
	if len(found.Hits) == 0 || len(withheld.Hits) > 0 || !reflect.DeepEqual(withheld.Coverage, late.Coverage) {
		t.Errorf("%d of %d records, and %+v for %+v", len(withheld.Hits), len(found.Hits), withheld.Coverage, late.Coverage)
	}
}

func TestExcludedArchivesAreNotEligible(t *testing.T) {
	w := crowd(t)
	w.owners[7].paused = true
	req := w.request("dune", 20)
	req.Archives.Except, req.MinCoverage = []string{"a0000", "a0007", "newcomer"}, 1
	req.After = []Token{{"a0007", 1, 1}, {"newcomer", 1, 1}}
	r, _ := w.search(req)
	if wantMissing(t, r, coverage.Complete); r.Coverage.Eligible != len(w.owners)-2 || r.Coverage.RuledOut.Collections != 2 {
		t.Errorf("%+v", r.Coverage)
	}
	req.Archives.Only = []string{"a0007", "a0008"}
	if r, _ := w.search(req); r.Coverage.Eligible != 1 {
		t.Errorf("named and excluded: %+v", r.Coverage)
	}
}
