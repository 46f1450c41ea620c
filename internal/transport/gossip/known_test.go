package gossip

import (
	"testing"
	"time"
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
