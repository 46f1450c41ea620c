package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// pair is a world whose planner is on a poor line, and has a mirror that plans too.
type pair struct {
	*world
	mirror  *owner
	deputy  *Deputy
	unready bool
	// sent is what the mirror has sent to others, with the times at which it did, and pending what has yet to be answered.
	sent, pending []parcel
}

var deputyID = wire.NodeID(0).Machine(1)

func newPair(t *testing.T) *pair {
	p := &pair{world: newWorld(t, 2*wide, 1)}
	for m, o := range p.owners[1:] {
		p.add(m+1, "r", m, "kelp")
		o.link.RTT = 100 * ms
	}
	p.publish()
	p.mirror = p.copy(0)
	p.mirror.link.RTT, p.owners[0].link.Rate = 60*ms, 300_000
	cfg := p.planner.cfg
	cfg.Self, cfg.Net, cfg.Rand = deputyID, wire.Over(p), rand.New(rand.NewPCG(2, 0))
	p.deputy = NewDeputy(New(cfg), func() bool { return !p.unready }, func() {})
	return p
}

func (p *pair) Carry(to wire.MachineID, kind wire.Kind, body []byte) bool {
	if kind == wire.Answer {
		must(p.t, p.planner.Receive(p.now, deputyID, body))
		return true
	}
	l := parcel{p.now.Mono, to, slices.Clone(body)}
	p.sent, p.pending = append(p.sent, l), append(p.pending, parcel{l.at + p.machine(to).link.RTT, to, l.body})
	return true
}

func (p *pair) due(mail *[]parcel) (due []parcel) {
	*mail = slices.DeleteFunc(*mail, func(l parcel) bool {
		if l.at <= p.now.Mono {
			due = append(due, l)
		}
		return l.at <= p.now.Mono
	})
	return due
}

func (p *pair) tick() {
	p.now = p.now.Add(ms)
	for _, l := range p.due(&p.mail) {
		if l.to != deputyID || !p.deputy.Receive(p.now, wire.ReturnAddress{}, l.body) {
			p.answer(l)
		}
	}
	node := p.planner
	p.planner = p.deputy.planner
	for _, l := range p.due(&p.pending) {
		p.answer(l)
	}
	p.planner = node
	p.deputy.Tick()
}

func (p *pair) search(req Request) (_ Result, handed bool) {
	p.t.Helper()
	before, s := p.planner.Stats.HandedOver.Load(), p.planner.Start(p.now, req, func() {})
	for _, done := s.Step(p.now); !done; _, done = s.Step(p.now) {
		p.tick()
	}
	r := s.Finish(p.now)
	if !req.Aggregate {
		must(p.t, judge(req, r, p.owners))
	} else if want := len(p.owners) - 1; int(r.Count) != want || len(r.Counts.Archives) != want {
		p.t.Errorf("counted %d in %d archives", r.Count, len(r.Counts.Archives))
	}
	return r, p.planner.Stats.HandedOver.Load() > before
}

func TestAMirrorPlansTheWideSearchesOfANodeOnAPoorLine(t *testing.T) {
	for name, change := range map[string]func(*Request){
		"count":       func(*Request) {},
		"page":        func(r *Request) { r.Page.Count = false },
		"relevance":   func(r *Request) { r.Page.Order = query.Relevance },
		"aggregation": func(r *Request) { r.Aggregate, r.Page.Limit = true, 0 },
	} {
		p := newPair(t)
		req := p.request("kelp", 5)
		change(&req)
		r, handed := p.search(req)
		if wantMissing(t, r, coverage.Complete); !handed || p.planner.Stats.Asks.Load() > 0 || r.Coverage.Missing == nil {
			t.Errorf("%s: handed over: %v; %+v", name, handed, r.Coverage)
		}
	}
}

func TestASearchStaysAtTheNodeUnlessTheMirrorDoesBetter(t *testing.T) {
	for name, change := range map[string]func(*pair, *Request){
		"the line is good":         func(p *pair, _ *Request) { p.owners[0].link.Rate = 0 },
		"the mirror's is poor too": func(p *pair, _ *Request) { p.mirror.link.Rate = 300_000 },
		"the mirror is paused":     func(p *pair, _ *Request) { p.mirror.paused = true },
		"the mirror has no view":   func(p *pair, _ *Request) { p.unready = true },
		"the mirror was dropped": func(p *pair, _ *Request) {
			p.planner.cfg.Disowned = func(id wire.MachineID) bool { return id == deputyID }
		},
		"the search is narrow": func(_ *pair, r *Request) { r.Archives.Only = []string{"a0001", "a0002"} },
	} {
		p := newPair(t)
		req := p.request("kelp", 5)
		change(p, &req)
		if r, handed := p.search(req); handed || r.Coverage.Status != coverage.Complete {
			t.Errorf("%s: handed over: %v, %s", name, handed, r.Coverage.Status)
		}
	}
}

func TestABusyNodeHandsItsMirrorTheSearchesThatItWouldRefuse(t *testing.T) {
	for _, c := range []struct {
		trip   time.Duration
		paused bool
		handed bool
	}{{ms, false, true}, {200 * ms, false, true}, {300 * ms, false, false}, {ms, true, false}} {
		p := newPair(t)
		p.owners[0].link.Rate, p.mirror.link.RTT, p.mirror.paused = 0, c.trip, c.paused
		p.deputy.planner.cfg.Admission = admission.New(0, func() int { return len(p.owners) })
		control := p.planner.cfg.Admission
		control.SearchWaited(p.now.Mono, 0, 0)
		for range 30 {
			p.now = p.now.Add(30 * ms)
			control.SearchWaited(p.now.Mono, 0, 30*ms)
		}
		for range 5000 {
			control.Sent(p.now.Mono)
		}
		req := p.request("kelp", 5)
		req.MinCoverage = 1
		r, handed := p.search(req)
		if handed != c.handed || (r.Coverage.Status == coverage.Complete) != c.handed || p.planner.Stats.Asks.Load() > 0 || handed && r.Coverage.Probes != 1 {
			t.Errorf("%+v: handed over: %v, %s", c, handed, r.Coverage.Status)
		}
	}
}

func TestASearchThatIsHandedOverSeesTheNodesLatestWrite(t *testing.T) {
	p := newPair(t)
	p.add(0, "new", 1000, "kelp")
	p.owners[0].pub.Widen(p.owners[0].records)
	if r, handed := p.search(p.request("kelp", 5)); !handed || r.Hits[0].ID != "new" {
		t.Errorf("handed over: %v, and the first hit is %s", handed, r.Hits[0].ID)
	}
}

func TestOwnersHoldTheRecordsOfAHandedSearchUntilTheNodeIsDoneWithThem(t *testing.T) {
	p := newPair(t)
	p.owners[3].paused = true
	req, began := p.request("kelp", 5), p.now.Mono
	req.Linger = true
	r, handed := p.search(req)
	if wantMissing(t, r, coverage.Partial, "a0003 timeout"); !handed {
		t.Fatal("the mirror's partial answer came too late")
	}
	released := func() bool {
		for range 200 {
			p.tick()
		}
		first, _ := ask.ParseRequest(p.sent[0].body)
		return p.deputy.planner.unreleased.released().Below > first.ID
	}
	for _, l := range p.sent {
		if sent, _ := ask.ParseRequest(l.body); !sent.Linger || l.at+sent.Budget < began+req.Deadline {
			t.Fatalf("at %v the mirror sent %+v", l.at-began, sent)
		}
	}
	if released() {
		t.Fatal("the mirror released them first")
	}
	if r.Release(); !released() {
		t.Error("the mirror never released them")
	}
}

func TestOnlyItsOwnNodeCanOrderASearchFromAMirror(t *testing.T) {
	p := newPair(t)
	if p.deputy.Receive(p.now, wire.ReturnAddress{Machine: 1}, (&ask.Request{ID: 1, Op: ask.OpPlan}).Append(nil)) {
		t.Error("another member can")
	}
}

func TestAMirrorsLateResultStillCounts(t *testing.T) {
	p := newPair(t)
	p.mirror.delay = 300 * ms
	for _, o := range p.owners[1:] {
		o.delay = 1000 * ms // for the node alone
	}
	if r, handed := p.search(p.request("kelp", 5)); !handed || r.Coverage.Status != coverage.Complete {
		t.Errorf("handed over: %v, %s", handed, r.Coverage.Status)
	}
}
