package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

const ms = time.Millisecond

// wordy is a world whose filters are with keepers. All of its members have "dune", and only member 41 "petrel".
func wordy(t *testing.T) *world {
	w := newWorld(t, 130, 1)
	var vocabulary strings.Builder
	for i := range 1500 {
		fmt.Fprintf(&vocabulary, "w%d ", i)
	}
	for m := range w.owners {
		w.add(m, "r", m, "dune "+vocabulary.String())
	}
	w.add(41, "rare", 0, "petrel dune")
	w.publish()
	return w
}

func requestsFor(r Result, purpose string) []coverage.Request {
	return slices.DeleteFunc(slices.Clone(r.Coverage.Requests), func(q coverage.Request) bool { return q.For != purpose })
}

func TestASilentArchiveWithNoMatchSpoilsNothing(t *testing.T) {
	w := wordy(t)
	sound := *w.owners[7]
	for name, spoil := range map[string]func(*owner){
		"paused":  func(o *owner) { o.paused = true },
		"down":    func(o *owner) { o.paused, o.link.State = true, wire.Down },
		"busy":    func(o *owner) { o.alter = replyWith(ask.Busy) },
		"too far": func(o *owner) { o.link.RTT = 900 * ms },
	} {
		for _, kind := range []string{"page", "count", "aggregation"} {
			t.Run(name+" in a "+kind, func(t *testing.T) {
				w.t, *w.owners[7], w.planner.peers = t, sound, peers{}
				spoil(w.owners[7])
				req := w.request("petrel", 5*one(kind != "aggregation"))
				req.Page.Count, req.Aggregate = kind != "page", kind == "aggregation"
				req.Archives.Only = []string{"a0007", "a0041"} // too few for a probe to pay
				r := w.run(req).Finish(w.now)
				if wantMissing(t, r, coverage.Complete); r.Coverage.Eligible != 1 || r.Coverage.Asked != 1 || r.Coverage.Probes != 2 {
					t.Errorf("%+v", r.Coverage)
				}
			})
		}
	}
	t.Run("but one that sends a bad reply is missing", func(t *testing.T) {
		w.t, *w.owners[7], w.planner.peers = t, sound, peers{}
		for _, o := range w.owners {
			o.delay = 30 * ms
		}
		// Its proof is on the way by then.
		w.owners[7].alter, w.owners[7].delay, w.owners[41].delay = func(_ ask.Op, r *ask.Reply) { r.Payload = []byte{0xff} }, 100*ms, 200*ms
		req := w.request("petrel", 5)
		req.Archives.Only = []string{"a0007", "a0041"}
		r, _ := w.search(req)
		if wantMissing(t, r, coverage.Partial, "a0007 error"); r.Coverage.Probes != 1 {
			t.Errorf("%d probes", r.Coverage.Probes)
		}
	})
}

func TestAFarMemberIsAskedInTimeThoughProofsNeverCome(t *testing.T) {
	w := wordy(t)
	for _, o := range w.owners {
		o.link.RTT = 100 * ms
		o.alter = func(op ask.Op, r *ask.Reply) { r.ID *= uint64(one(op != ask.OpProve)) }
	}
	w.owners[41].link.RTT = 550 * ms
	r, _ := w.search(w.request("petrel", 5))
	wantMissing(t, r, coverage.Complete)
}

func TestAFarMemberIsAskedInTimeThoughTheFirstWaveIsSlow(t *testing.T) {
	g := ladder(t, 100)
	for _, o := range g.owners {
		o.link.RTT = 300 * ms
	}
	g.owners[0].link.RTT = 500 * ms
	g.loosen = func(member int, _ int64) int64 { return 1<<60 + int64(member) } // so that the best looks the worst
	req := pageOf(10)
	req.Query.Op = query.Prefix // whose bounds are loose
	r, _ := g.search(req)
	wantMissing(t, r, coverage.Complete)
}

func TestProofsComeFromTheKeepersWhoseLinesCarryThemSoonest(t *testing.T) {
	w := wordy(t)
	for _, o := range w.owners[1:] {
		o.link.RTT, o.link.Rate = 20*ms, 500_000
	}
	r, _ := w.search(w.request("petrel", 5))
	shared := requestsFor(r, "probe")
	if len(shared) < 2 || shared[0].Archive == shared[1].Archive || shared[1].SentMS > 0 || r.Coverage.Asked > 3 {
		t.Fatalf("on thin lines: %+v", r.Coverage.Requests)
	}
	member, _ := w.members.Roster.ByArchive(shared[0].Archive)
	w.owners[member.ID].link.RTT, w.owners[member.ID].link.Rate = 30*ms, 100_000_000
	r, _ = w.search(w.request("petrel", 5))
	if probes := requestsFor(r, "probe"); len(probes) != 1 || probes[0].Archive != member.Archive {
		t.Errorf("with a fast line at %s: %+v", member.Archive, probes)
	}
}

func TestAnAskWithNoTimeForARetryGoesToTheMirrorToo(t *testing.T) {
	for rtt, asks := range map[time.Duration]int{100 * ms: 1, 400 * ms: 2} {
		w, all := copiedWorld(t, 2)
		all[0].link.RTT, all[1].link.RTT = rtt, rtt
		if r, _ := w.search(w.request("kelp", 10)); len(requestsFor(r, "ask")) != asks {
			t.Errorf("at %v: %+v", rtt, r.Coverage.Requests)
		}
	}
}

func TestAnAskIsPackedAndOverASlowPathCompressed(t *testing.T) {
	shape, _ := geo.BoxShape(10, 0, 11, 5)
	region, _ := geo.NewRegion(shape)
	for _, c := range []struct {
		link     wire.Path
		compress bool
	}{
		{wire.Path{State: wire.Up, RTT: ms, Offers: wire.Offered}, false},
		{wire.Path{State: wire.Up, RTT: 80 * ms, Offers: wire.Offered}, true},
		{wire.Path{State: wire.Up, RTT: ms, Rate: 500_000, Offers: wire.Offered}, true},
	} {
		w := newWorld(t, 2, 1)
		w.owners[1].link = c.link
		req := w.request("dune", 5)
		req.Query, req.Archives.Only = query.Inside(region), []string{"a0001"}
		w.start(req).Step(w.now)
		sent, err := ask.ParseRequest(w.mail[0].body)
		must(t, err)
		search, err := ask.ParseSearch(sent.Payload)
		if must(t, err); sent.Compress != c.compress || slices.Equal(search.Query, req.Query.Append(nil)) {
			t.Errorf("over %+v: a query of %d bytes, compress %v", c.link, len(search.Query), sent.Compress)
		}
	}
}

func TestExplainGivesEachRequestsTimes(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.owners[1].link.RTT, w.owners[1].link.Relayed, w.owners[1].delay = 80*ms, true, 15*ms
	w.owners[2].paused = true
	req := w.request("dune", 5)
	req.Archives.Except = []string{"a0000"}
	r, took := w.search(req)
	want := []coverage.Request{
		{Archive: "a0001", For: "ask", WaitedMS: 95, RoundTripMS: 80, Relayed: true, Replied: true},
		{Archive: "a0002", For: "ask", WaitedMS: float64(took.Milliseconds()), RoundTripMS: 1, Failure: coverage.TimedOut},
	}
	if !slices.Equal(r.Coverage.Requests, want) {
		t.Errorf("%+v", r.Coverage.Requests)
	}
}

func TestWhatOneKeeperLeavesUnprovedGoesToAnother(t *testing.T) {
	w := wordy(t)
	w.proofRoom = 8000
	r, _ := w.search(w.request("petrel", 5))
	if probes := requestsFor(r, "probe"); len(probes) < 2 || probes[1].SentMS == 0 || probes[0].Archive == probes[1].Archive || r.Coverage.Asked > 10 {
		t.Errorf("asked %d after %+v", r.Coverage.Asked, probes)
	}
}

func TestFarMembersAreAskedInTimeWhenTheirBoundsTieOrProveEmpty(t *testing.T) {
	for name, minute := range map[string]func(member int) int{"tied": func(int) int { return 1 }, "empty": func(member int) int { return member * 100_000 }} {
		w := newWorld(t, 300, 1)
		for m, o := range w.owners {
			w.add(m, "r", minute(m), "kelp")
			o.link.RTT = 400 * ms
			if name == "empty" && m%2 == 0 {
				o.link.RTT = 100 * ms
			}
		}
		w.publish()
		for _, o := range w.owners {
			o.records = nil
		}
		req := w.request("kelp", 5)
		req.Page.Count = false
		if r, _ := w.search(req); r.Coverage.Status != coverage.Complete {
			t.Errorf("%s: %d are missing", name, len(r.Coverage.Missing))
		}
	}
}
