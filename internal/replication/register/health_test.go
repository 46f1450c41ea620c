package register

import (
	"testing"
	"time"
)

// lapse cuts a machine off from its witnesses for 6 s, in which the other takes a write.
func (h *host) lapse() {
	w := h.world
	w.isolate(h, w.witnesses...)
	w.run(4 * time.Second)
	w.must("a write at the other machine", w.hosts[1-h.machine].writes(5*time.Second))
	w.run(2 * time.Second)
	clear(w.cut)
}

func TestOnlyARelapseKeepsTheLeadFromTheFirstMachine(t *testing.T) {
	w, a, _ := calm(t, 6, 0)
	leads := func() bool { return a.Status().State == Leading && a.leased() }
	a.lapse()
	w.must("the lead at once after one lapse", w.until(5*time.Second, leads))
	for range 12 {
		a.lapse()
		w.must("no lead between relapses", !w.until(12*time.Second, leads))
	}
	w.must("a probation that has grown", !w.until(45*time.Second, leads) && a.leased())
	w.must("the lead after it", w.until(30*time.Second, leads))
	w.run(forgetAfter)
	a.lapse()
	w.must("the lead at once after a lapse much later", w.until(5*time.Second, leads))
	a.lapse()
	a.start()
	w.must("the lead at once after a restart", w.until(5*time.Second, leads))
}

func TestAMachineOnProbationTakesOverFromADeadOne(t *testing.T) {
	for machine := range 2 {
		w, _, _ := calm(t, 6, 0)
		h := w.hosts[machine]
		for range 2 {
			h.lapse()
			w.run(4 * time.Second)
		}
		w.must("no lease beside a sound leader", !h.leased())
		w.hosts[1-machine].Machine = nil
		w.must("a lease", w.until(1800*time.Millisecond, h.leased))
		w.must("a write", h.writes(2500*time.Millisecond))
	}
}

func TestAChangeOfWitnessesIsNoLapse(t *testing.T) {
	w, a, b := calm(t, 3, 6)
	for _, next := range [][]*witness{w.witnesses[3:6], w.witnesses[6:]} {
		w.before = w.want
		w.want.Number, w.want.Witnesses = w.want.Number+1, []Key{next[0].key, next[1].key, next[2].key}
		a.instruct()
		w.run(10 * time.Second)
		w.must("a lease at both, under the new witnesses", a.Status().Settled == w.want.Number && a.leased() && b.leased())
	}
}

func TestALeaderOnProbationKeepsTheLeadUntilItHoldsTheOtherUp(t *testing.T) {
	w, a, b := calm(t, 6, 0)
	for range 2 {
		w.isolate(a, w.witnesses...)
		w.run(4 * time.Second)
		clear(w.cut)
		w.run(4 * time.Second)
	}
	for range 20 {
		w.must("a write", a.writes(time.Second))
	}
	w.must("no take-over", a.health.onProbation(w.clock()) && b.Stats().Wins == 0)
	w.must("an entry at both", a.write(1) == nil && w.until(time.Second, func() bool { return b.Last() == a.Last() }))
	a.arrives = w.now + time.Second // too soon for it to count as gone
	w.must("a take-over", w.until(time.Second, func() bool { return b.Stats().Wins == 1 }))
}

func TestASecondMachineThatKeepsCrashingDoesNotProlongAProbation(t *testing.T) {
	w, a, b := calm(t, 6, 0)
	for range 2 {
		a.lapse()
		w.run(4 * time.Second)
	}
	w.must("a probation", a.health.onProbation(w.clock()))
	for range 4 {
		b.Machine = nil
		w.must("a write at the first machine", a.writes(5*time.Second))
		b.start()
		for range 6 {
			_ = a.write(1) // refused once it has lost the lead
			w.run(500 * time.Millisecond)
		}
	}
	w.must("the end of the probation", !a.health.onProbation(w.clock()) && a.Status().State == Leading)
}

func TestAMachineThatIsStillSlowAfterALapseLeavesTheLeadAlone(t *testing.T) {
	for _, recovers := range []bool{true, false} {
		w, a, _ := calm(t, 6, 0)
		claims := func() bool { return a.Status().State >= Claiming }
		a.lapse()
		w.lag = 200 * time.Millisecond
		w.must("no claim while replies are slow", !w.until(30*time.Second, claims))
		if recovers {
			w.lag = 0
			w.must("a claim once they are prompt", w.until(5*time.Second, claims))
		} else {
			w.must("a claim once the lapse is forgotten", w.until(forgetAfter, claims))
		}
	}
}

func TestAProbationGrowsWithALongLapseAndAfterOneThatWasTooShort(t *testing.T) {
	w, a, _ := calm(t, 6, 0)
	leads := func() bool { return a.Status().State == Leading }
	a.lapse()
	w.must("the lead", w.until(5*time.Second, leads))
	a.lapse()
	w.isolate(a, w.witnesses...)
	w.run(90 * time.Second)
	clear(w.cut)
	w.must("a third of the long lapse", !w.until(25*time.Second, leads) && w.until(15*time.Second, leads))
	a.lapse()
	w.must("far longer after the next", !w.until(70*time.Second, leads) && w.until(55*time.Second, leads))
}
