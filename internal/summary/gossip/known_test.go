package gossip

import (
	"testing"
	"time"

	"tidewater/internal/summary/manifest"
)

// This is expected to fail, as docs/known-issues.md says. Until a neighbour is heard, nothing shows that time has passed.
func TestAMachineWhoseClocksStoodStillTakesNoOldBeatForYoung(t *testing.T) {
	const stood = 2 * manifest.Lease
	n := settled(t, 5, 1)
	owner, planner := n.nodes[0], n.nodes[1]
	planner.paused, owner.dead = true, true
	n.run(stood)
	planner.started, planner.skew = planner.started+stood, -stood
	if e := planner.entry(owner.id); !e.Fresh(planner.clock()) {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected: a member that stopped two leases ago is fresh")
}

// This is expected to fail, as docs/known-issues.md says. The victim hears what it would have heard two leases earlier.
func TestALiarThatIsTheOnlyNeighbourOfAWrongClockCannotMakeAnOldBeatYoung(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	n.rewrite(relay, func(it *item) bool { it.age = 0; return true })
	owner.dead = true
	n.run(2 * manifest.Lease)
	victim.skew = -2 * manifest.Lease
	victim.start()
	n.within(2*time.Second, "hearing", victim.Heard)
	if e := victim.entry(owner.id); !e.Fresh(victim.clock()) {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected: a member that stopped two leases ago is fresh")
}
