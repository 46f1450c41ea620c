package gossip

import (
	"testing"
	"time"

	"tidewater/internal/summary/manifest"
)

// This is expected to fail, as the README's known issues say. The pushes are discarded, but each is read first.
func TestAMemberCannotPushMoreThanItsBudget(t *testing.T) {
	const lasts, perSecond = 30 * time.Second, 50
	n := settled(t, 3, 1)
	n.expectErrors = true
	owner, victim := n.nodes[0], n.nodes[1]
	it, before := whole(t, owner.signed()), victim.stats
	it.delta = make([]byte, maxOwnPush)
	for range int(lasts/time.Second) * perSecond {
		_ = victim.deliver(owner, owner.frameTo(victim, it))
		n.run(time.Second / perSecond)
	}
	taken := int64(victim.stats.BytesReceived-before.BytesReceived) - int64(victim.stats.Throttled-before.Throttled)*maxOwnPush
	allowed := originBudget.Burst + originBudget.PerSecond*int64(lasts/time.Second)
	if taken <= 2*allowed {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of the README's known issues")
	}
	t.Logf("fails as expected: %d bytes were taken in, and the budget is %d", taken, allowed)
}

// This is expected to fail, as the README's known issues say. Either fault alone is borne.
func TestALyingRelayAndAWrongClockCannotMakeAnOldBeatYoung(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	n.rewrite(relay, func(it *item) bool { it.age = 0; return true })
	owner.dead = true
	n.run(2 * manifest.Lease)
	victim.skew = -2 * manifest.Lease
	victim.start()
	n.within(2*time.Second, "hearing", victim.Heard)
	if e := victim.entry(owner.id); !e.Fresh(victim.clock()) {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of the README's known issues")
	}
	t.Log("fails as expected: a member that stopped two leases ago is fresh")
}
