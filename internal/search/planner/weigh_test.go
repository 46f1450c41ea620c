package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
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

// oneIndex returns the weights of one index over all archives but some.
func (w *world) oneIndex(req Request, except ...string) query.Weights {
	all := new(owner)
	for _, o := range w.owners {
		if !slices.Contains(except, o.archive) {
			all.records = append(all.records, o.records...)
		}
	}
	stats, err := ask.ParseStats(all.stats(req.Query), len(req.Query.ScoredWords()))
	must(w.t, err)
	return query.WeightsOf(stats.Records, stats.Words, stats.Holding)
}

// rounding is the most by which a weight differs for the rounding of counts.
const rounding = 0.05

func wantWeights(t *testing.T, name string, got, want query.Weights, within float32) {
	t.Helper()
	near := func(a, b float32) bool { return max(a-b, b-a) <= within }
	if !near(got.MeanWords, want.MeanWords) || !slices.EqualFunc(got.IDF, want.IDF, near) {
		t.Errorf("%s: %+v, want %+v", name, got, want)
	}
}

func isBusyFor(op ask.Op) func(*owner) {
	return func(o *owner) {
		o.alter = func(asked ask.Op, r *ask.Reply) {
			if asked == op {
				r.Status = ask.Busy
			}
		}
	}
}

func TestTheWeightsAreThoseOfOneIndexAndOnlyAnEligibleArchiveIsMissing(t *testing.T) {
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
		"busy":         {fault: isBusyFor(ask.OpStats)},
	} {
		for _, size := range [][2]int{{3, 0}, {2, 2}, {40, 96}} {
			for _, member := range []int{1, size[0] + size[1] - 1} {
				for _, fanout := range []int{-1, size[0]} {
					w, req := uneven(t, size[0], size[1])
					c.fault(w.owners[member])
					req.MaxFanout = fanout
					r, _ := w.search(req)
					if c.missing == "" || member >= size[0] {
						wantMissing(t, r, coverage.Complete)
					} else {
						wantMissing(t, r, coverage.Partial, w.owners[member].archive+" "+string(c.missing))
					}
					exact := name == "no fault" && len(w.owners) <= fewWeighed
					wantWeights(t, fmt.Sprintf("%s at member %d of %v", name, member, size), r.Weights, w.oneIndex(req), rounding*float32(one(!exact)))
					if c := r.Coverage; c.Eligible+c.RuledOut.Time+c.RuledOut.Area != len(w.owners) {
						t.Errorf("%s at member %d of %v, fan-out %d: %+v", name, member, size, fanout, c)
					}
				}
			}
		}
	}
}

func TestKeepersCountTheWordsOfALargeAlliance(t *testing.T) {
	w, req := uneven(t, 3, 253)
	for _, o := range w.owners {
		o.alter = func(op ask.Op, _ *ask.Reply) {
			if op == ask.OpStats {
				t.Errorf("%s was asked for its statistics", o.archive)
			}
		}
	}
	r, took := w.search(req)
	wantWeights(t, "all up", r.Weights, w.oneIndex(req), rounding)
	if c := r.Coverage; c.Asked != 3 || c.Probes > 4 || took > 2*time.Millisecond {
		t.Errorf("after %v: %+v", took, c)
	}

	// Each group has eight keepers, of which three are tried.
	for name, c := range map[string]struct {
		alter  func(*ask.Reply)
		blamed bool
	}{
		"of 0.5.0": {alter: func(r *ask.Reply) { r.Status = ask.Unsupported }},
		"no layers": {alter: func(r *ask.Reply) {
			claims := 0
			for in := wire.NewReader(r.Payload); in.Len() > 0; claims++ {
				in.Take(int(in.Uvarint() >> 2))
			}
			r.Payload = make([]byte, claims)
		}},
		"cut replies": {func(r *ask.Reply) { r.Payload = r.Payload[1:] }, true},
	} {
		spoilt := map[int]bool{}
		for id, o := range w.owners {
			group := manifest.Group(wire.NodeID(id), manifest.Groups(w.members.Roster))
			o.alter = func(op ask.Op, r *ask.Reply) {
				if op == ask.OpTally && !spoilt[group] {
					spoilt[group] = true
					c.alter(r)
				}
			}
		}
		w.blamed = nil
		again, _ := w.search(req)
		wantMissing(t, again, coverage.Complete)
		if wantWeights(t, "a first keeper with "+name, again.Weights, r.Weights, 0); c.blamed != (len(w.blamed) > 0) {
			t.Errorf("%s: %v are blamed", name, w.blamed)
		}
	}
	for _, o := range w.owners {
		isBusyFor(ask.OpTally)(o)
	}
	r, _ = w.search(req)
	wantMissing(t, r, coverage.Complete)
}

func TestAnArchiveWhoseTiersLackItsWordsIsAskedForThem(t *testing.T) {
	w, req := uneven(t, 3, 61)
	last := w.owners[len(w.owners)-1]
	last.pub.WidenBy(summary.OutlineOf(last.records))()
	w.now = w.now.Add(time.Second)
	release, _ := last.pub.Tick(w.now)
	w.view.Write(func(s *view.State) { s.Set(release.Manifest, w.now) })
	asked := false
	last.alter = func(op ask.Op, _ *ask.Reply) { asked = asked || op == ask.OpStats }
	r, _ := w.search(req)
	if wantWeights(t, "during a load", r.Weights, w.oneIndex(req), rounding); !asked {
		t.Error("it was not asked")
	}
}

func TestTheWeightsAreThoseOfTheArchivesThatAreSearched(t *testing.T) {
	w, req := uneven(t, 3, 2)
	w.owners[2].paused, w.owners[4].paused = true, true
	want := w.oneIndex(req, "a0002", "a0004")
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
	r, _ := w.search(req)
	wantWeights(t, "no estimate", r.Weights, w.oneIndex(req), rounding)
}

func TestArchivesAreAskedForAWordThatOnlyKeepersOfTheLastReleaseHave(t *testing.T) {
	w, req := uneven(t, 3, 61)
	groups := manifest.Groups(w.members.Roster)
	old := manifest.TallyGroup(w.owners[0].manifest, entry.WordKey("oil"), groups)
	w.view.Write(func(s *view.State) {
		s.Keepers = &view.Keepers{ByGroup: s.Keepers.ByGroup, Unaware: manifest.GroupMembers(w.members.Roster)[old]}
	})
	r, _ := w.search(req)
	wantWeights(t, "beside 0.5.0", r.Weights, w.oneIndex(req), 0)
}

func TestAPriceLimitsTheRequestsForStatisticsButNotBelowTheFew(t *testing.T) {
	for _, archives := range []int{fewWeighed, fewWeighed + 16} {
		w, req := uneven(t, 1, archives-1)
		req.MinCoverage, req.HasToken = 1, true
		for id := range archives * one(archives > fewWeighed) {
			w.hide(id, "unseen")
		}
		limited, answered := 0, 0
		for range 50 {
			w.priced(5)
			if r, _ := w.search(req); r.Coverage.Status == coverage.Complete {
				answered, limited = answered+1, limited+one(r.Coverage.Probes < archives)
				want, within := w.oneIndex(req), float32(0)
				if archives > fewWeighed { // the short hidden records of those that are not asked are left out
					want.MeanWords, within = r.Weights.MeanWords, rounding
				}
				wantWeights(t, "at a price", r.Weights, want, within)
			}
		}
		if answered == 0 || (limited > 0) != (archives > fewWeighed) {
			t.Errorf("of %d searches of %d archives, %d did not ask all", answered, archives, limited)
		}
	}
}

// forMembers is the snapshot of a store that also has records for members.
type forMembers struct {
	manifest.Snapshot
	records []*record.Record
}

func (h forMembers) HiddenRecords() (members, own int64) { return int64(len(h.records)), 0 }

func (h forMembers) HiddenOutline(a property.Audience) (*summary.Summary, error) {
	return summary.OutlineOf(h.records[:len(h.records)*one(a == property.Members)]), nil
}

// hide gives a member some records that its tiers do not count, and publishes that.
func (w *world) hide(member int, texts ...string) {
	o := w.owners[member]
	var st manifesttest.Store
	public := len(o.records)
	st.Apply(o.records)
	for i, text := range texts {
		w.add(member, fmt.Sprint("hidden", i), 100_000_000, text)
	}
	cfg := st.Config(wire.NodeID(member), w.members.Keys[member])
	cfg.Snapshot = func() manifest.Snapshot { return forMembers{st.Snapshot(), o.records[public:]} }
	w.publishBy(cfg, 2)
}

// fallSilent lets a member's beat lapse, while its machine goes on answering.
func (w *world) fallSilent(member int) {
	w.now = w.now.Add(time.Minute)
	w.view.Write(func(s *view.State) {
		for id, o := range w.owners {
			if id != member {
				s.Set(o.manifest, w.now)
			}
		}
	})
}

func TestASilentMemberThatAnswersIsWeighedByItsOwnStatistics(t *testing.T) {
	for _, size := range [][2]int{{3, 0}, {2, 2}} {
		w, req := uneven(t, size[0], size[1])
		last := len(w.owners) - 1
		w.owners[last].records = w.owners[last].records[:1] // its tiers still have the rest
		w.fallSilent(last)
		r, _ := w.search(req)
		wantMissing(t, r, coverage.Complete)
		wantWeights(t, fmt.Sprint(size), r.Weights, w.oneIndex(req), 0)
	}
}

func TestASilentMemberWithHiddenRecordsIsAskedInALargeAlliance(t *testing.T) {
	w, req := uneven(t, 3, 61)
	req.HasToken = true
	w.hide(5, slices.Repeat([]string{"diesel"}, 2000)...)
	w.fallSilent(5)
	r, _ := w.search(req)
	wantWeights(t, "hidden", r.Weights, w.oneIndex(req), rounding)
}
