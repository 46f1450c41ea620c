package gossip

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// cut loses every message for which lost is true.
func (n *network) cut(lost func(from, to wire.NodeID) bool) {
	n.tamper = func(from, to wire.NodeID, body []byte) []byte {
		if lost(from, to) {
			return nil
		}
		return body
	}
}

func TestALoneNodeHasHeardAndSeesItself(t *testing.T) {
	n := newNetwork(t, 1, 1)
	a := n.nodes[0]
	a.start()
	if !a.Heard() {
		t.Error("a lone node waits to hear")
	}
	n.run(time.Millisecond)
	n.throughout(time.Minute, "it is fresh", n.converged)
}

func TestANodeHasNotHeardUntilItHoldsWhatItsPeerHad(t *testing.T) {
	n := settled(t, 20, 1)
	a := n.nodes[0]
	n.cut(func(from, to wire.NodeID) bool { return from == a.id || to == a.id })
	a.start()
	n.throughout(10*time.Second, "it has not heard", func() bool { return !a.Heard() })
	n.tamper, n.observe = nil, func(b *node) {
		for _, owner := range n.nodes {
			if b == a && a.Heard() && !a.sees(owner) {
				t.Fatalf("heard without member %d", owner.id)
			}
		}
	}
	n.within(3*time.Second, "hearing", a.Heard)
}

func TestSmallAlliancesSpreadAVersionAtOnce(t *testing.T) {
	for _, size := range []int{2, 3, 5, 24} {
		n := settled(t, size, uint64(size))
		atMost(t, "delay", n.delays(n.nodes, time.Second, "one write each"), 20*time.Millisecond)
	}
}

func TestADeadOwnerGoesSilentButItsManifestStillSpreads(t *testing.T) {
	n := settled(t, 12, 1)
	dead, restarted := n.nodes[0], n.nodes[1]
	dead.dead = true
	n.run(manifest.Lease)
	restarted.start()
	n.within(2*time.Second, "the restart", n.converged)
	for _, a := range n.running() {
		if e := a.entry(dead.id); e.Version != dead.pub.Version() || e.Fresh(a.clock()) {
			t.Errorf("node %d holds version %d, fresh %v", a.id, e.Version, e.Fresh(a.clock()))
		}
	}
}

func TestARestartedNodeLearnsItsOwnLastVersionBeforeItSigns(t *testing.T) {
	n := settled(t, 4, 1)
	a := n.nodes[0]
	last := a.pub.Version()
	a.start()
	a.pub.Halt()
	n.within(2*time.Second, "hearing", a.Heard)
	if got := a.entry(a.id).Newest; got != last {
		t.Errorf("own version %d, want %d", got, last)
	}
}

func TestPartitionsHeal(t *testing.T) {
	for _, side := range []wire.NodeID{1, 4, 20} {
		n := settled(t, 40, uint64(side))
		n.cut(func(from, to wire.NodeID) bool { return from < side != (to < side) })
		n.throughout(2*manifest.Lease, "each side stays fresh to itself", func() bool {
			return n.everyPair(func(planner, owner *node, e *view.Entry) bool {
				return planner.id < side != (owner.id < side) || e.Fresh(planner.clock())
			})
		})
		if n.nodes[0].sees(n.nodes[39]) {
			t.Fatal("a lease outlasted the partition")
		}
		n.nodes[0].write(1)
		n.tamper = nil
		n.within(5*time.Second, "healing", n.converged)
		n.throughout(manifest.Lease, "every lease holds", n.fresh)
	}
}

func TestLeasesHoldUnderLossReorderingAndOneWayCuts(t *testing.T) {
	for seed := range uint64(3) {
		n := settled(t, 40, seed)
		n.jitter = 400 * time.Millisecond
		n.cut(func(from, to wire.NodeID) bool { return n.rand.IntN(5) == 0 || from%7 == 0 && to%3 == 0 })
		stop := n.keepWriting(n.nodes, 200*time.Millisecond, 3)
		n.throughout(time.Minute, "every lease holds", n.fresh)
		stop()
		n.within(20*time.Second, "convergence", n.converged)
	}
}

func TestLeasesHoldWhenEveryHopTakesSeconds(t *testing.T) {
	n := settled(t, 40, 1)
	n.delay = 4 * time.Second
	n.keepWriting(n.nodes, 200*time.Millisecond, 3)
	n.throughout(2*time.Minute, "every lease holds", n.fresh)
}

// An owner's clock is five minutes fast, and its beats wait in the socket of a
// paused planner. Only the time in flight shows that they are old.
func TestABeatAgesWhileItWaitsInASocket(t *testing.T) {
	for _, pause := range []time.Duration{4 * time.Second, 20 * time.Second, time.Minute} {
		n := newNetwork(t, 3, 1)
		owner, planner := n.nodes[0], n.nodes[1]
		owner.skew = 5 * time.Minute
		n.startAll()
		n.run(10 * time.Second)
		planner.paused = true
		n.run(4 * time.Second)
		before := planner.entry(owner.id).Vouched
		owner.dead = true
		died := n.now
		n.run(pause)
		planner.resume()
		n.observe = func(*node) {
			if age := planner.clock().Age(planner.entry(owner.id).Vouched); age < n.now-died {
				t.Fatalf("a beat is %v old, %v after its owner died", age, n.now-died)
			}
		}
		n.run(10 * time.Second)
		if pause < suspectAge && planner.entry(owner.id).Vouched == before {
			t.Error("the beat in the socket was never taken")
		}
	}
}

// TestAgesAreNeverUnderestimated compares the hop sum with the true age, which
// the test knows, through delays, pauses, restarts and wrong clocks.
func TestAgesAreNeverUnderestimated(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		n := newNetwork(t, 12, seed)
		n.jitter = 3 * time.Second
		for _, a := range n.nodes {
			a.skew = time.Duration(n.rand.IntN(600)-300) * time.Second
		}
		last := map[[2]wire.NodeID]view.Entry{}
		n.observe = func(a *node) {
			for _, owner := range n.nodes {
				e, key := a.entry(owner.id), [2]wire.NodeID{a.id, owner.id}
				if o := &a.origins[owner.id]; e.Manifest != nil {
					released := owner.signedAt[e.Version] + time.Duration(o.beat.Index)*manifest.BeatEvery
					if at := max(e.Vouched.Mono, o.vouched) + a.started; at > released+time.Microsecond {
						t.Fatalf("seed %d: node %d puts a beat of %v at %v", seed, a.id, released, at)
					}
				}
				was := last[key]
				if e.Version < was.Version || e.Newest < was.Newest || e.Version == was.Version && e.Vouched.Wall == was.Vouched.Wall && e.Vouched.Mono > was.Vouched.Mono {
					t.Fatalf("seed %d: node %d went from %+v to %+v", seed, a.id, was, e)
				}
				last[key] = e
			}
		}
		n.startAll()
		n.keepWriting(n.nodes[:6], time.Second, 1)
		for range 20 {
			a := n.nodes[n.rand.IntN(len(n.nodes))]
			if a.paused = true; n.rand.IntN(2) == 0 {
				n.after(time.Duration(n.rand.IntN(60))*time.Second, a.resume)
			} else {
				a.start()
				for _, owner := range n.nodes {
					delete(last, [2]wire.NodeID{a.id, owner.id})
				}
			}
			n.run(10 * time.Second)
		}
	}
}

func TestAnOwnerWithASlowClockIsSilent(t *testing.T) {
	n := newNetwork(t, 3, 1)
	n.nodes[0].skew = -5 * time.Minute
	n.startAll()
	n.run(10 * time.Second)
	if n.nodes[1].sees(n.nodes[0]) || !n.nodes[1].sees(n.nodes[2]) {
		t.Error("the age is not the greater of the two")
	}
}

func TestRostersSpreadAndRemovedMembersLeave(t *testing.T) {
	t.Parallel()
	n := settled(t, 10, 1)
	late := n.nodes[9]
	late.dead = true
	submit := func(entry []byte) {
		t.Helper()
		if err := n.nodes[0].Submit(entry); err != nil {
			t.Fatal(err)
		}
	}
	for range rostersPerMessage + 4 {
		submit(n.alliance.Admit("newcomer.invalid:1"))
		n.add().start()
	}
	submit(n.alliance.Step(roster.Step{Action: roster.Remove, Archive: "a0003"}))
	removed := n.nodes[3]
	n.run(5 * time.Second)
	late.start()
	n.run(5 * time.Second)
	removed.write(1)
	n.run(time.Second)
	removed.dead = true
	if !n.converged() || !n.everyPair(func(_, _ *node, e *view.Entry) bool { return e.RosterVersion == n.alliance.Roster.Version() }) {
		t.Error("not every member vouches for the last roster")
	}
	for _, a := range n.running() {
		if a.entry(removed.id) != (view.Entry{}) || a.link(removed.id.FirstMachine()) != nil {
			t.Errorf("node %d still knows the removed member", a.id)
		}
	}
}

func TestTheSameSeedSendsTheSameBytes(t *testing.T) {
	trace := func() (all []byte) {
		n := newNetwork(t, 8, 1)
		n.tamper = func(from, to wire.NodeID, body []byte) []byte {
			all = append(append(all, byte(from), byte(to)), body...)
			return body
		}
		n.startAll()
		n.keepWriting(n.nodes, time.Second, 2000)
		n.run(30 * time.Second)
		return all
	}
	if first, second := trace(), trace(); string(first) != string(second) {
		t.Error("two runs differ")
	}
}

func TestBeingAWitnessLeavesAnOwnerQuiet(t *testing.T) {
	n := settled(t, 3, 1)
	n.run(n.nodes[0].quietAfter())
	owner, held := n.nodes[0], &n.nodes[1].origins[0]
	owner.pub.SetStanding(pledge.Standing{Held: []pledge.Held{{Owner: 2, Number: 1}}})
	n.run(time.Second)
	if len(held.manifest.Standing.Held) != 1 || held.pressing {
		t.Errorf("a witness's version holds %v, and is pressing: %v", held.manifest.Standing.Held, held.pressing)
	}
	for _, first := range []bool{true, false} {
		owner.write(1)
		if n.run(time.Second); !n.converged() || held.pressing != first {
			t.Errorf("a write is the first: %v, and pressing: %v", first, held.pressing)
		}
	}
}

func TestAnIdleNetworkHoldsNoVersionBack(t *testing.T) {
	n := settled(t, 40, 1)
	for range 3 { // only the first time are the owners quiet
		atMost(t, "delay", n.delays(n.nodes, 200*time.Millisecond, "five versions a second"), 20*time.Millisecond)
	}
}
