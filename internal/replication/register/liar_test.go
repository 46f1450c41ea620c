package register

import (
	"testing"
	"time"

	"tidewater/internal/replication/rules"
)

// leadsBesideOriginal has a clone of the first machine meet a liar and some honest witnesses, while its original keeps the liar
// and the rest. It reports whether the clone wins while the original still has a lease.
func leadsBesideOriginal(t *testing.T, witnesses, met int) bool {
	w, a, b := calm(t, witnesses, 0)
	honest := w.witnesses[1:]
	b.Machine, w.witnesses[0].lies = nil, true
	w.isolate(a, honest[:met]...)
	w.run(2 * rules.LeaseTime)
	clone := w.addHost(0, a.durable)
	w.isolate(clone, honest[met:]...)
	return w.until(10*time.Second, func() bool { return clone.Stats().Wins > 0 }) && a.leased()
}

func TestAmongFourOrFiveWitnessesALiarGivesNoLeaseBesideAClone(t *testing.T) {
	for _, witnesses := range []int{4, 5} {
		for met := range witnesses {
			if leadsBesideOriginal(t, witnesses, met) {
				t.Errorf("a clone that meets a liar and %d more of %d witnesses leads beside its original", met, witnesses)
			}
		}
	}
}

// It is expected to fail; see journal/bugs/clone-beside-a-liar.md.
func TestKnownLeaseThatALiarGivesBesideAClone(t *testing.T) {
	if !leadsBesideOriginal(t, 3, 1) || !leadsBesideOriginal(t, 6, 3) {
		t.Fatal("the original loses its lease, so docs/known-issues.md should not say that it keeps it")
	}
}

func TestAFirstMachineThatFollowsAsksEnoughWitnessesToTakeTheLeadBack(t *testing.T) {
	w, a, b := calm(t, 5, 0)
	a.mandate.MayLead = false
	w.isolate(a, w.witnesses...)
	w.link(nil, nil)
	w.must("a take-over", b.writes(10*time.Second))
	clear(w.cut)
	w.link(a, b)
	w.run(30 * time.Second)
	a.witnesses[0].usual, a.witnesses[1].usual = time.Second, time.Second
	w.run(2 * rules.ReplyTime)
	a.instruct()
	w.must("the lead", w.until(2*time.Second, func() bool { return a.Status().State.Leads() }))
}
