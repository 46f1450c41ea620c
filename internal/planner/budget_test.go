package planner

import (
	"testing"
	"time"

	"tidewater/internal/ask"
	"tidewater/internal/query"
)

func TestBudgetThatCannotReachCoverageAsksNobody(t *testing.T) {
	w := crowd(t)
	req := w.request("dune", 20)
	req.MaxFanout, req.MinCoverage = 39, 0.5
	if r, _ := w.search(req); r.Coverage.Status != Refused || r.Coverage.Asked != 0 || r.Coverage.Missing[0].Reason != OverBudget {
		t.Errorf("%s after asking %d", r.Coverage.Status, r.Coverage.Asked)
	}
	req.MaxFanout = 40
	if r, _ := w.search(req); r.Coverage.Status != Partial || r.Coverage.Asked != 40 || r.Coverage.Ratio != 0.5 {
		t.Errorf("%s after asking %d", r.Coverage.Status, r.Coverage.Asked)
	}
}

func TestTightFanoutFavoursYieldAndSpreads(t *testing.T) {
	w := crowd(t)
	w.publish()
	req := w.request("dune", 1000)
	req.MaxFanout, req.Page.Order = 4, query.Relevance // which has no bounds to go by
	const searches = 200
	chosen := map[string]int{}
	for range searches {
		r, _ := w.search(req)
		for _, h := range r.Hits {
			if h.ID == "r0" {
				chosen[h.Archive]++
			}
		}
	}
	if large := chosen["a0007"]; len(chosen) < 70 || large < searches/6 || large > searches/2 {
		t.Errorf("%d members were chosen, the largest %d times in %d", len(chosen), large, searches)
	}
}

func TestCongestionRefusesBroadSearchesFirst(t *testing.T) {
	w := crowd(t)
	broad, one := w.request("dune", 20), w.request("dune", 20)
	broad.MinCoverage, one.MinCoverage, one.Archives.Only = 1, 1, []string{"a0007"}
	completed := func(req Request, tries int) (n int) {
		for range tries {
			if r, _ := w.search(req); r.Coverage.Status == Complete {
				n++
			} else if r.Coverage.Asked > 0 {
				t.Fatalf("refused after asking %d", r.Coverage.Asked)
			}
		}
		return n
	}
	w.lag = narrowLag
	if broad, narrow := completed(broad, 40), completed(one, 300); broad != 15 || narrow != 300 {
		t.Errorf("congested: %d of 40 broad searches and %d of 300 narrow ones completed", broad, narrow)
	}
	if w.planner.Overloaded(w.now.Mono) {
		t.Error("refusing broad searches counts as overload")
	}
	w.lag = narrowLag + 1
	if narrow := completed(one, 300); narrow < 50 || narrow > 120 {
		t.Errorf("overloaded: %d of 300 narrow searches completed", narrow)
	}
	if !w.planner.Overloaded(w.now.Mono) {
		t.Error("refusing most narrow searches does not count as overload")
	}
	w.lag = narrowLag / 2
	if narrow := completed(one, 100); narrow > 50 {
		t.Errorf("the lag has only halved, and %d of 100 narrow searches completed", narrow)
	}
	w.lag = 0
	if broad := completed(broad, 20); broad != 20 {
		t.Errorf("at once afterwards: %d of 20 broad searches completed", broad)
	}
	if w.planner.Overloaded(w.now.Mono + 5*time.Second) {
		t.Error("still overloaded 5 s later")
	}
}

func TestAStarvedMemberIsSparedOnlyWhileOthersLagToo(t *testing.T) {
	w := crowd(t)
	w.owners[7].alter = func(_ ask.Op, reply *ask.Reply) { reply.Load = 250 }
	completed := func(archive string) (n int) {
		req := w.request("dune", 20)
		req.MinCoverage, req.Archives.Only = 1, []string{archive}
		for range 200 {
			if search := w.run(req); search.Finish(w.now).Coverage.Status == Complete {
				n++
			}
		}
		return n
	}
	if n := completed("a0007"); n != 200 {
		t.Errorf("in a calm network, %d of 200 searches of the starved member completed", n)
	}
	w.lag = broadLag + 1
	if starved, other := completed("a0007"), completed("a0008"); starved == 0 || starved > 100 || other != 200 {
		t.Errorf("congested: %d of 200 searches of the starved member completed, and %d of another", starved, other)
	}
}

func TestASearchWithNoTimeLeftAsksNobody(t *testing.T) {
	w := crowd(t)
	req := w.request("dune", 20)
	req.Deadline, req.MinCoverage = 0, 0
	r, took := w.search(req)
	if c := r.Coverage; took != 0 || w.probes > 0 || c.Status != Partial || c.Asked != 0 || len(c.Missing) != c.Eligible || c.Missing[0].Reason != TimedOut {
		t.Errorf("after %v and %d probes: %+v", took, w.probes, c)
	}
}

func (w *world) budget() *budget { return w.planner.admission.(*budget) }

// press makes the planner as if it had been refusing every search.
func (w *world) press() {
	for range 1000 {
		w.budget().refusals.Add(w.now.Mono, time.Second)
	}
	congestedAsks(len(w.owners)).Spend(&w.budget().congested, w.now.Mono, 1<<20)
}

func TestUnderPressureTheCheapestSearchesGoThrough(t *testing.T) {
	w := crowd(t)
	for lag, most := range map[time.Duration]int{leastLag: 80, 5 * time.Millisecond: 36, 10 * time.Millisecond: 13, broadLag - 1000: cheap, broadLag + 1000: 0} {
		w.lag = lag
		for _, asks := range []int{max(most, 1), min(most+1, 80)} {
			w.press()
			req := w.request("dune", 20)
			for _, o := range w.owners[:asks] {
				req.Archives.Only = append(req.Archives.Only, o.archive)
			}
			if r := w.run(req).Finish(w.now); (r.Coverage.Status == Complete) != (asks <= most) {
				t.Errorf("at a lag of %v, a search of %d is %s", lag, asks, r.Coverage.Status)
			}
		}
	}
}

func TestUnderPressureASmallNetworkStillServesSearchesOfEveryone(t *testing.T) {
	w := newWorld(t, narrow, 1)
	for m := range w.owners {
		w.add(m, "r", m, "dune")
	}
	w.publish()
	for lag, want := range map[time.Duration]Status{broadLag - 1000: Complete, broadLag + 1000: Refused} {
		w.lag = lag
		w.press()
		if r := w.run(w.request("dune", 20)).Finish(w.now); r.Coverage.Status != want || r.Coverage.Eligible != narrow {
			t.Errorf("at a lag of %v, a search of %d is %s", lag, r.Coverage.Eligible, r.Coverage.Status)
		}
	}
}

func TestASearchThatWillBeRefusedOpensNoManifests(t *testing.T) {
	w := newWorld(t, judgedFreely+2, 1)
	for m := range w.owners {
		w.add(m, "r", m, "dune")
	}
	w.publish()
	w.lag = 2 * broadLag
	req := w.request("petrel", 5)
	w.press()
	explained, _ := w.search(req)
	req.Explain = false
	w.press()
	r, _ := w.search(req)
	// Only the planner has been ruled out, by its own summary.
	if c := r.Coverage; c.Status != Refused || c.Eligible != len(w.owners)-1 || c.Asked+w.probes > 0 || c.Missing[0].Reason != OverBudget {
		t.Errorf("%s with %d eligible, after %d asks and %d probes", c.Status, c.Eligible, c.Asked, w.probes)
	}
	if explained.Coverage.Eligible >= r.Coverage.Eligible {
		t.Errorf("with explain, %d are eligible", explained.Coverage.Eligible)
	}
}

func TestAPlannerThatBeginsToStarveStopsWaitingSooner(t *testing.T) {
	w := crowd(t)
	w.owners[9].paused = true
	w.owners[7].before = func(int) { w.lag = 100 * time.Millisecond }
	req := w.request("dune", 20)
	if r, took := w.search(req); r.Coverage.Answered != 79 || took > req.Deadline*2/3 {
		t.Errorf("%d answered in %v", r.Coverage.Answered, took)
	}
}

func TestATimeoutIsPressureOnlyWhileTheMembersLag(t *testing.T) {
	for lag, pressed := range map[uint8]bool{0: false, 40: true} {
		w := crowd(t)
		for _, o := range w.owners {
			o.alter = func(_ ask.Op, reply *ask.Reply) { reply.Lag = lag }
		}
		w.owners[9].paused = true
		w.search(w.request("dune", 20))
		if got := w.budget().pressure(w.now.Mono); (got > 0) != pressed {
			t.Errorf("with members that report %d ms, the pressure is %v", lag, got)
		}
	}
}
