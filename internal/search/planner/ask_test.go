package planner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// rig runs the queue and the asker alone, over bounds that the test chooses. It is their network, and admits everything.
type rig struct {
	t      *testing.T
	roster *roster.Roster
	owners []*owner
	// loosen turns an owner's best rank into its bound.
	loosen func(member int, best int64) int64

	now  time.Duration
	open []openAsk
}

type openAsk struct {
	due     time.Duration
	to      wire.NodeID
	subject int
	payload []byte
}

func newRig(t *testing.T, members int) *rig {
	g := &rig{t: t, roster: rostertest.New(members, 1).Roster, loosen: func(_ int, best int64) int64 { return best }}
	for _, m := range g.roster.Members {
		g.owners = append(g.owners, &owner{archive: m.Archive, link: wire.Path{State: wire.Up, RTT: time.Millisecond}})
	}
	return g
}

// ladder has n members with three records each. Those of a later member are all older.
func ladder(t *testing.T, n int) *rig {
	g := newRig(t, n)
	for m, o := range g.owners {
		for i := range 3 {
			o.add(t, fmt.Sprint(i), -3*m-i, "dune")
		}
	}
	return g
}

func (g *rig) route(to wire.NodeID) route      { return route{Path: g.owners[to].link} }
func (g *rig) routeTo(to wire.MachineID) route { return g.route(to.Member()) }
func (g *rig) blame(wire.NodeID, error)        {}
func (g *rig) giveUp(time.Duration)            {}

func (g *rig) send(now time.Duration, to wire.NodeID, subject int, _ bool, req ask.Request) {
	g.open = append(g.open, openAsk{now + g.owners[to].link.RTT, to, subject, req.Payload})
}

func pageOf(limit int) Request {
	return Request{Query: &query.Query{Op: query.Word, Words: []string{"dune"}}, Page: query.Page{Limit: limit}, Deadline: ask.DefaultDeadline, MaxFanout: -1, Explain: true}
}

func (g *rig) run(req Request) (r Result, took time.Duration) {
	g.now, g.open = 0, nil
	j := &job{Request: req, shape: shapeOf(&req), encoded: req.Query.Append(nil), deadline: req.Deadline, roster: g.roster, net: g, prober: new(prober), ticket: ticket{control: admission.New(admission.Nobody, nil), budget: len(g.owners)}, ownLag: func() time.Duration { return 0 }, clock: func() clock.Instant { return clock.Instant{} }, rand: rand.New(rand.NewPCG(1, 1)), stats: new(Stats)}
	j.prober.job = j
	p := &plan{closed: true}
	for id, o := range g.owners {
		p.targets, o.asks = append(p.targets, target{id: wire.NodeID(id), archive: o.archive}), 0
	}
	q := newQueue(j, p, nil, func(t *target) int64 {
		best := int64(-1 << 60)
		if hits := scan(req.Query, query.Page{Order: req.Page.Order}, g.owners[t.id]); len(hits) > 0 {
			best = hits[0].Rank
		}
		return g.loosen(int(t.id), best)
	})
	q.admit(0)
	a := newAsker(0, j, q)
	for {
		next, done := a.step(g.now)
		if done {
			break
		}
		slices.SortStableFunc(g.open, func(a, b openAsk) int { return cmp.Compare(a.due, b.due) })
		if len(g.open) == 0 || g.open[0].due > next {
			g.now = next
			continue
		}
		first := g.open[0]
		g.now, g.open = first.due, g.open[1:]
		g.answer(a, first)
	}
	var o outcome
	a.conclude(g.now, &o, false)
	return account(j, p, &o, func(*manifest.Manifest) bool { return false }), g.now
}

func (g *rig) answer(a *asker, open openAsk) {
	o := g.owners[open.to]
	if o.asks++; o.before != nil {
		o.before(o.asks)
	}
	search, err := ask.ParseSearch(open.payload)
	must(g.t, err)
	reply := ask.Reply{Status: ask.OK, Payload: o.search(a.Query, search)}
	if o.alter != nil {
		o.alter(ask.OpSearch, &reply)
	}
	switch {
	case o.paused:
	case reply.Status != ask.OK:
		a.onFailure(open.subject, coverage.Busy)
	case a.onReply(open.subject, &reply) != nil:
		a.onFailure(open.subject, coverage.Failed)
	}
}

func (g *rig) search(req Request) (Result, time.Duration) {
	g.t.Helper()
	r, took := g.run(req)
	must(g.t, judge(req, r, g.owners))
	return r, took
}

// randomRig has few distinct times, so that many records tie with the floor, and members that fail in every way.
func randomRig(t *testing.T, seed uint64) (*rig, Request) {
	random := rand.New(rand.NewPCG(seed, 3))
	g := newRig(t, 1+random.IntN(70))
	times, farthest := 1+random.IntN(1<<random.IntN(10)), []int{1, 8, 60, 200}[random.IntN(4)]
	for _, o := range g.owners {
		for i := range random.IntN(1 + random.IntN(25)) {
			o.add(t, fmt.Sprint(i), random.IntN(times)-times/2, []string{"dune", "dune", "marsh"}[random.IntN(3)])
		}
		o.link.RTT = time.Duration(1+random.IntN(farthest)) * time.Millisecond
		from := 1 + random.IntN(2)
		switch fault := random.IntN(20); {
		case seed%2 == 0:
		case seed%4 == 3 && fault < 10: // fails only if it is asked again, perhaps after setting a floor
			o.alter = func(_ ask.Op, r *ask.Reply) { r.Status += ask.Status(one(o.asks > 1)) }
		case fault == 0:
			o.before = func(round int) { o.paused = round >= from }
		case fault == 1:
			o.alter = func(_ ask.Op, r *ask.Reply) { r.Status += ask.Status(one(o.asks >= from)) }
		case fault == 2:
			o.alter = sends(1<<60, "x", "{}")
		}
	}
	g.loosen = func(_ int, best int64) int64 {
		if seed%5 == 0 { // bounds that say little of who is best
			return best + random.Int64N(int64(times)*600e6)
		}
		return []int64{best, best, best, best + 1, best + random.Int64N(int64(times)*60e6), unbounded}[random.IntN(5+int(seed%3)/2)]
	}
	req := pageOf(1 + random.IntN(1<<random.IntN(6)))
	req.Page.Order, req.Page.Count = query.Order(random.IntN(2)), random.IntN(8) == 0
	if random.IntN(5) == 0 {
		req.MaxFanout = random.IntN(len(g.owners))
	}
	if random.IntN(5) == 0 {
		req.Deadline = time.Duration(random.IntN(500)) * time.Millisecond
	}
	return g, req
}

func TestOutrankedPagesEqualOneIndex(t *testing.T) {
	outranked := 0
	for seed := range uint64(500) {
		g, req := randomRig(t, seed)
		for range 5 {
			r, took := g.run(req)
			calm := req.MaxFanout < 0 && req.Deadline == ask.DefaultDeadline
			if err := judge(req, r, g.owners); err != nil || took > req.Deadline || seed%2 == 0 && calm && r.Coverage.Status != coverage.Complete {
				t.Fatalf("seed %d, after %v: %v; %+v", seed, took, err, r.Coverage)
			}
			near := !slices.ContainsFunc(g.owners, func(o *owner) bool { return o.link.RTT > tuned.CheapTrip })
			for _, m := range r.Coverage.Missing {
				member, _ := g.roster.ByArchive(m.Archive)
				if o := g.owners[member.ID]; calm && near && o.before == nil && o.alter == nil {
					t.Fatalf("seed %d: the faults of others made %v missing", seed, m)
				}
			}
			if outranked += r.Coverage.Outranked; !r.More {
				break
			}
			req.Page.After = &r.Hits[len(r.Hits)-1].Position
		}
	}
	if outranked < 5000 {
		t.Errorf("only %d archives were outranked", outranked)
	}
}

func TestTheTwinCatchesABoundThatIsTooLow(t *testing.T) {
	caught := 0
	for seed := uint64(0); seed < 200; seed += 2 {
		g, req := randomRig(t, seed)
		g.loosen = func(_ int, best int64) int64 { return best - 1 } // so that only ties with the floor are lost
		if r, _ := g.run(req); judge(req, r, g.owners) != nil {
			caught++
		}
	}
	if caught == 0 {
		t.Error("no wrong page was noticed")
	}
}

func TestAPageAsksOnlyThoseThatCanReachIt(t *testing.T) {
	for rtt, most := range map[time.Duration]int{time.Millisecond: tuned.Leaders, 200 * time.Millisecond: 20} {
		g := ladder(t, 100)
		for _, o := range g.owners {
			o.link.RTT = rtt
		}
		r, took := g.search(pageOf(10))
		if c := r.Coverage; c.Status != coverage.Complete || c.Asked > most || c.Outranked < 100-most || c.Ratio != 1 || took != rtt {
			t.Errorf("at %v, after %v: %+v", rtt, took, c)
		}
	}
}

func TestNearMembersSetAFloorForFarOnes(t *testing.T) {
	g := ladder(t, 100)
	for m, o := range g.owners {
		o.link.RTT = []time.Duration{time.Millisecond, 200 * time.Millisecond}[m%2]
	}
	if r, took := g.search(pageOf(10)); r.Coverage.Asked > 13 || took != 201*time.Millisecond {
		t.Errorf("after %v: %+v", took, r.Coverage)
	}
}

func TestMembersThatAreDownAndUnboundedDoNotCrowdOutTheFirstWave(t *testing.T) {
	g := ladder(t, 200)
	for m, o := range g.owners {
		if o.link.RTT = 100 * time.Millisecond; m >= 170 {
			o.paused, o.link.State = true, wire.Down
		}
	}
	g.loosen = func(member int, best int64) int64 { return []int64{best, unbounded}[member/170] }
	if r, _ := g.search(pageOf(10)); r.Coverage.Asked > 60 || len(r.Coverage.Missing) != 30 {
		t.Errorf("asked %d, and %d are missing", r.Coverage.Asked, len(r.Coverage.Missing))
	}
}

func TestAnOutrankedMemberIsNeverWaitedFor(t *testing.T) {
	g := ladder(t, 5)
	g.owners[3].paused = true
	req := pageOf(9)
	req.MinCoverage, req.Deadline = 1, ask.MaxDeadline
	r, took := g.search(req)
	if c := r.Coverage; c.Status != coverage.Complete || g.owners[3].asks > 1 || !slices.Contains(c.OutrankedArchives, "a0003") || took > time.Millisecond {
		t.Errorf("after %v: %+v", took, c)
	}
	req.Page.Limit = 10
	r, _ = g.search(req)
	wantMissing(t, r, coverage.Refused, "a0003 timeout")
}

func TestAPageFilledExactlyLinksOnOnlyIfSomebodyIsOutranked(t *testing.T) {
	g := ladder(t, 30)
	if r, _ := g.search(pageOf(3 * tuned.Leaders)); !r.More || r.Coverage.Outranked == 0 {
		t.Errorf("more: %v, %+v", r.More, r.Coverage)
	}
	for _, o := range g.owners[tuned.Leaders:] {
		o.records = nil
	}
	g.loosen = func(member int, _ int64) int64 { return 1<<60 - int64(member) }
	if r, _ := g.search(pageOf(3 * tuned.Leaders)); r.More || r.Coverage.Answered != 30 {
		t.Errorf("more: %v, %+v", r.More, r.Coverage)
	}
}

// The first wave is members 50 and up. Member 59 is not a leader, so it sends few records, but its sort keys fill the page.
// They cut the replies of the even members below 50, and outrank the odd ones, until it is asked for the records.
func TestTheFloorFallsWithTheArchiveThatSetIt(t *testing.T) {
	for name, c := range map[string]struct {
		second func(*owner)
		want   []string
	}{
		"it stops":                 {func(o *owner) { o.paused = true }, []string{"a0059 timeout"}},
		"it is busy":               {func(o *owner) { o.alter = func(_ ask.Op, r *ask.Reply) { r.Status = ask.Busy } }, []string{"a0059 busy"}},
		"its records are unsound":  {func(o *owner) { o.alter = sends(1<<60, "x", "{}") }, []string{"a0059 error"}},
		"its records were deleted": {func(o *owner) { o.records = nil }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			g := ladder(t, 100)
			o := g.owners[59]
			for i := range 40 {
				o.add(t, fmt.Sprint("new", i), 100+i, "dune")
			}
			o.before = func(round int) {
				if round == 2 {
					c.second(o)
				}
			}
			for _, o := range g.owners {
				o.link.RTT = 15 * time.Millisecond
			}
			g.loosen = func(member int, best int64) int64 {
				switch {
				case member >= 50:
					return 1<<60 - int64(member)
				case member%2 == 0:
					return 1 << 59
				}
				return best
			}
			r, _ := g.search(pageOf(30))
			if wantMissing(t, r, []coverage.Status{coverage.Complete, coverage.Partial}[len(c.want)], c.want...); o.asks != 2 || g.owners[0].asks != 2 || g.owners[1].asks != 1 {
				t.Errorf("asked %d times, a member that was cut %d, and one that was outranked %d", o.asks, g.owners[0].asks, g.owners[1].asks)
			}
		})
	}
}

func TestMaxFanoutLimitsTheAsksAndNotTheEligible(t *testing.T) {
	g, req := ladder(t, 100), pageOf(10)
	req.MinCoverage, req.MaxFanout = 1, 4
	if r, _ := g.search(req); r.Coverage.Status != coverage.Complete || r.Coverage.Eligible != 100 {
		t.Errorf("%+v", r.Coverage)
	}
	req.MaxFanout = 3
	if r, _ := g.search(req); r.Coverage.Status != coverage.Refused || r.Coverage.Missing[0].Reason != coverage.OverBudget || r.Coverage.Asked != 3 {
		t.Errorf("%s: %+v", r.Refusal, r.Coverage)
	}
	req.MaxFanout, req.Page.Count = 99, true
	if r, _ := g.search(req); r.Coverage.Status != coverage.Refused || r.Coverage.Asked != 0 {
		t.Errorf("with a count: %+v", r.Coverage)
	}
}

func TestAWithheldPageOutranksNobody(t *testing.T) {
	r, _ := ladder(t, 30).search(pageOf(3))
	if c := r.Withheld().Coverage; r.Coverage.Outranked == 0 || c.Outranked != 0 || c.Ratio != 0 || len(c.Missing) != 30 {
		t.Errorf("%+v", c)
	}
}
