package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

// uneven returns archives that differ in size, length and words, and a search by relevance. The last few are ruled out
// by time, and the very last has most of the records.
func uneven(t *testing.T, eligible, bystanders int) (*world, Request) {
	w := newWorld(t, eligible+bystanders, 1)
	for m := range w.owners {
		for i := range 5 + 3*(m%4) + 400*one(m == len(w.owners)-1) {
			w.add(m, fmt.Sprint(i), 100_000_000*one(m >= eligible), []string{"oil", "diesel", "calm", "oil"}[i%(2+m%3)]+strings.Repeat(" sea", m%5*m%5*9))
		}
	}
	w.publish()
	req := w.request("oil OR diesel", 10)
	req.Query, req.Page.Order = query.All(req.Query, query.Overlapping(record.Span{End: 1})), query.Relevance
	return w, req
}

// oneIndex returns the weights of one index over the archives that are not missing.
func (w *world) oneIndex(req Request, r Result) query.Weights {
	all := new(owner)
	for _, o := range w.owners {
		if !slices.ContainsFunc(r.Coverage.Missing, func(m coverage.Missing) bool { return m.Archive == o.archive }) {
			all.records = append(all.records, o.records...)
		}
	}
	stats, err := ask.ParseStats(all.stats(req.Query), 2)
	must(w.t, err)
	return query.Weights{
		MeanWords: float32(float64(stats.Words) / float64(stats.Records)),
		IDF:       []float32{query.IDF(stats.Records, stats.Holding[0]), query.IDF(stats.Records, stats.Holding[1])},
	}
}

func TestTheWeightsAreThoseOfOneIndexOverTheArchivesThatAreNotMissing(t *testing.T) {
	refuses := func(o *owner) {
		o.alter = func(op ask.Op, r *ask.Reply) {
			if op == ask.OpStats {
				r.Status = ask.Busy
			}
		}
	}
	for name, c := range map[string]struct {
		fault   func(*owner)
		missing coverage.Reason
	}{
		"no fault": {fault: func(*owner) {}},
		"a pause": {fault: func(o *owner) {
			o.delay, o.alter = 400*time.Millisecond, func(ask.Op, *ask.Reply) { o.delay = 0 }
		}},
		"a long pause": {func(o *owner) { o.paused = true }, coverage.TimedOut},
		"down":         {func(o *owner) { o.paused, o.link.State = true, wire.Down }, coverage.Unreachable},
		"busy":         {refuses, coverage.Busy},
	} {
		for _, size := range [][2]int{{3, 0}, {2, 2}, {40, 96}} {
			for _, member := range []int{1, size[0] + size[1] - 1} {
				for _, fanout := range []int{-1, size[0]} {
					w, req := uneven(t, size[0], size[1])
					c.fault(w.owners[member])
					req.MaxFanout = fanout
					r, _ := w.search(req)
					if c.missing == "" {
						wantMissing(t, r, coverage.Complete)
					} else {
						wantMissing(t, r, coverage.Partial, w.owners[member].archive+" "+string(c.missing))
					}
					if want := w.oneIndex(req, r); r.Weights.MeanWords != want.MeanWords || !slices.Equal(r.Weights.IDF, want.IDF) || r.Coverage.Eligible+r.Coverage.RuledOut.Time+r.Coverage.RuledOut.Area != len(w.owners) {
						t.Errorf("%s at member %d of %v, fan-out %d: %+v, want %+v; %+v", name, member, size, fanout, r.Weights, want, r.Coverage)
					}
				}
			}
		}
	}
}

func TestABystanderIsNotNeededWhereItsWordsCannotMatter(t *testing.T) {
	w := newWorld(t, 4, 1)
	w.add(1, "a", 0, "dune reed")
	w.add(1, "b", 0, "reed")
	w.add(2, "a", 100_000_000, "tern")
	w.publish()
	w.owners[2].paused, w.owners[3].paused = true, true
	search := func(text string, except ...string) Result {
		req := w.request(text, 5)
		req.Query, req.Page.Order, req.Archives.Except = query.All(req.Query, query.Overlapping(record.Span{End: 1})), query.Relevance, except
		r, _ := w.search(req)
		return r
	}
	wantMissing(t, search("reed"), coverage.Partial, "a0002 timeout") // and not a0003, which is empty
	wantMissing(t, search("reed", "a0002"), coverage.Complete)
	wantMissing(t, search("dune"), coverage.Complete) // one match has one order
}

func TestTheWeightsAreThoseOfTheArchivesThatAreSearched(t *testing.T) {
	w, req := uneven(t, 3, 2)
	w.owners[2].paused, w.owners[4].paused = true, true
	want := w.oneIndex(req, Result{Coverage: coverage.Report{Missing: []coverage.Missing{{Archive: "a0002"}, {Archive: "a0004"}}}})
	for _, req.Archives = range []query.Archives{{Only: []string{"a0000", "a0001", "a0003"}}, {Except: []string{"a0002", "a0004"}}} {
		r, _ := w.search(req)
		if wantMissing(t, r, coverage.Complete); r.Weights.MeanWords != want.MeanWords || !slices.Equal(r.Weights.IDF, want.IDF) {
			t.Errorf("%+v: %+v, want %+v", req.Archives, r.Weights, want)
		}
	}
}

func TestABystanderCountsThoughItsManifestEstimatesNoRecords(t *testing.T) {
	w, req := uneven(t, 2, 1)
	w.planner.cfg.View.Read(func(state *view.State) { state.Entries[2].Records = 0 })
	w.owners[2].alter = func(_ ask.Op, r *ask.Reply) { r.Status = ask.Busy }
	r, _ := w.search(req)
	wantMissing(t, r, coverage.Partial, "a0002 busy")
}

func TestAPriceCountsTheBystandersOfASearchByRelevance(t *testing.T) {
	w, req := uneven(t, 1, 99)
	req.MinCoverage = 1
	refused := 0
	for range 50 {
		w.priced(3)
		r, _ := w.search(req)
		if c := r.Coverage; c.Status == coverage.Refused && c.Asked > 0 {
			if refused++; c.Probes >= 99 || c.Missing[0].Reason != coverage.OverBudget {
				t.Fatalf("%s: %+v", r.Refusal, c)
			}
		}
	}
	if refused == 0 {
		t.Error("the bystanders were asked at any price")
	}
}
