package gossip

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

// restartBesideLiar restarts victim after the owner has been dead for two leases. The liar reaches it first, and calls every beat new.
func (n *network) restartBesideLiar(owner, liar, victim *node) {
	n.rewrite(liar, func(it *item) bool { it.age = 0; return true })
	owner.dead = true
	n.run(2 * manifest.Lease)
	lie := n.tamper
	n.tamper = func(from, to wire.NodeID, body []byte) []byte {
		if to == victim.id && from != liar.id {
			return nil
		}
		return lie(from, to, body)
	}
	victim.start()
	n.within(10*time.Second, "hearing", victim.Heard)
	n.tamper = lie
	n.run(5 * time.Second)
}

func TestALyingRelayAndAWrongClockCannotMakeAnOldBeatYoung(t *testing.T) {
	for name, skews := range map[string]struct{ owner, liar, victim time.Duration }{
		"the planner's is slow":                 {victim: -2 * manifest.Lease},
		"so is the liar's":                      {liar: -2 * manifest.Lease, victim: -2 * manifest.Lease},
		"the owner's is fast":                   {owner: 2 * manifest.Lease},
		"the owner's is fast, as is the liar's": {owner: time.Hour, liar: time.Hour},
	} {
		for size := 5; size <= 9; size += 2 {
			n := newNetwork(t, size, 1)
			owner, liar, victim := n.nodes[0], n.nodes[1], n.nodes[2]
			owner.skew, liar.skew, victim.skew = skews.owner, skews.liar, skews.victim
			n.startAll()
			n.run(15 * time.Second)
			n.restartBesideLiar(owner, liar, victim)
			if e := victim.entry(owner.id); e.Manifest == nil || e.Fresh(victim.clock()) {
				t.Errorf("%s, among %d: a member that stopped two leases ago is fresh, or unknown", name, size)
			}
		}
	}
}

func TestOneWrongClockMakesNoOtherMemberSilent(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		for size := 3; size <= 7; size++ {
			n := newNetwork(t, size, 1)
			n.nodes[0].skew = skew
			n.startAll()
			n.run(10 * time.Second)
			n.throughout(time.Minute, "freshness", func() bool { return n.nodes[1].sees(n.nodes[2]) })
		}
	}
}

// A hypervisor can stop both of a machine's clocks.
func TestAMachineWhoseClocksStoodStillLearnsThatItsBeatsAreOld(t *testing.T) {
	const stood = 2 * manifest.Lease
	n := settled(t, 5, 1)
	owner, planner := n.nodes[0], n.nodes[1]
	planner.paused, owner.dead = true, true
	n.run(stood)
	planner.started, planner.skew = planner.started+stood, -stood
	planner.resume()
	n.within(5*time.Second, "the owner's going stale", func() bool { e := planner.entry(owner.id); return !e.Fresh(planner.clock()) })
}

// Among three the liar is the victim's only neighbour. Among four an honest one has no majority.
func TestALiarAmongFewNeighboursOfAWrongClockCannotMakeAnOldBeatYoung(t *testing.T) {
	for size := 3; size <= 4; size++ {
		n := settled(t, size, 1)
		owner, liar, victim := n.nodes[0], n.nodes[1], n.nodes[2]
		n.rewrite(liar, func(it *item) bool { it.age = 0; return true })
		owner.dead = true
		n.run(2 * manifest.Lease)
		liar.skew, victim.skew = -2*manifest.Lease, -2*manifest.Lease
		for _, honest := range n.nodes[3:] {
			honest.paused = true
			n.after(4*time.Second, honest.resume)
		}
		victim.start()
		n.within(4*time.Second, "hearing", victim.Heard)
		n.throughout(15*time.Second, "the owner is silent", func() bool { e := victim.entry(owner.id); return e.Manifest != nil && !e.Fresh(victim.clock()) })
	}
}

// This is expected to fail, as docs/known-issues.md says. The owner hears only the liar, and so dates its beats ahead.
func TestKnownFastOwnerBehindALiar(t *testing.T) {
	n := newNetwork(t, 4, 1)
	owner, liar, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	owner.skew = time.Hour
	n.rewrite(liar, func(it *item) bool { it.age = 0; return true })
	owner.start()
	liar.start()
	n.run(10 * time.Second)
	owner.dead = true
	n.run(2 * manifest.Lease)
	victim.start()
	n.nodes[3].start()
	n.run(10 * time.Second)
	if e := victim.entry(owner.id); !e.Fresh(victim.clock()) {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected: a member that stopped two leases ago is fresh")
}
