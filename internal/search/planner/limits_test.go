package planner

import (
	"testing"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
)

func TestBudgetThatCannotReachCoverageAsksNobody(t *testing.T) {
	w := crowd(t)
	req := w.request("dune", 20)
	req.MaxFanout, req.MinCoverage = 39, 0.5
	if r, _ := w.search(req); r.Coverage.Status != coverage.Refused || r.Coverage.Asked != 0 || r.Coverage.Missing[0].Reason != coverage.OverBudget {
		t.Errorf("%s after asking %d", r.Coverage.Status, r.Coverage.Asked)
	}
	req.MaxFanout = 40
	if r, _ := w.search(req); r.Coverage.Status != coverage.Partial || r.Coverage.Asked != 40 || r.Coverage.Ratio != 0.5 {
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

func TestASearchWithNoTimeLeftAsksNobody(t *testing.T) {
	w := crowd(t)
	req := w.request("dune", 20)
	req.Deadline, req.MinCoverage = 0, 0
	r, took := w.search(req)
	if c := r.Coverage; took != 0 || w.probes > 0 || c.Status != coverage.Partial || c.Asked != 0 || len(c.Missing) != c.Eligible || c.Missing[0].Reason != coverage.TimedOut {
		t.Errorf("after %v and %d probes: %+v", took, w.probes, c)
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
