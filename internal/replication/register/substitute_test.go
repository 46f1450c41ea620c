package register

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func (h *host) Spares(_ Key, kept []Key) (spares []Key) {
	for _, v := range h.world.witnesses {
		if !slices.Contains(kept, v.key) {
			spares = append(spares, v.key)
		}
	}
	return spares
}

// leadAlone has the second machine take over from a first that has stopped.
func leadAlone(w *world) (a, b *host) {
	a, b = w.hosts[0], w.hosts[1]
	a.Machine = nil
	w.must("a take-over", b.writes(10*time.Second))
	return a, b
}

// replaces cuts a witness off from both machines, and reports whether h goes on without it.
func (h *host) replaces(v *witness) bool {
	for _, machine := range h.world.hosts {
		h.world.isolate(machine, v)
	}
	return h.world.until(2*substituteAfter, func() bool { return !new(h.terms.at(h.shown)).names(v.key) })
}

func TestASecondMachineThatLeadsReplacesWitnessesAndKeepsTheLeadWhileThePledgeHasNoQuorum(t *testing.T) {
	w, _, _ := calm(t, 6, 4)
	a, b := leadAlone(w)
	w.isolate(b, w.witnesses[6])
	for _, v := range w.witnesses[:3] {
		w.must("a substitute, and a write", b.replaces(v) && b.writes(time.Second))
	}
	named := slices.DeleteFunc(b.terms.newest().Named(), func(key Key) bool { return key == Key{} })
	w.must("no substitute in the manifest", slices.Equal(named, w.want.Witnesses[3:]))

	a.start()
	w.run(20 * time.Second)
	w.must("writes at the second machine", b.writes(time.Second) && a.leased())
	clear(w.cut)
	w.must("a write by the pledge's witnesses", a.writes(20*time.Second) && slices.Equal(a.terms.newest().Witnesses, w.want.Witnesses))
}

func TestAFirstMachineFindsWhatWasWrittenWithSubstitutesByItsOwnWitnesses(t *testing.T) {
	w, _, _ := calm(t, 6, 2)
	a, b := leadAlone(w)
	w.must("two substitutes, and a write", b.replaces(w.witnesses[0]) && b.replaces(w.witnesses[1]) && b.writes(time.Second))
	b.Machine = nil
	clear(w.cut)
	a.start()
	w.isolate(a, w.witnesses[2:4]...)
	w.must("a write after those", a.writes(20*time.Second) && a.holds(w.seen))
}

func TestNoWitnessIsReplacedBesideAMachineThatCouldNotReadIt(t *testing.T) {
	for _, released := range []func(*world){
		func(w *world) { w.unoffered = wire.OffersSubstitutes },
		func(w *world) { w.hosts[1].terms.newest().yields = false },
	} {
		w, _, _ := calm(t, 6, 1)
		_, b := leadAlone(w)
		released(w)
		w.must("the same witnesses, and a write", !b.replaces(w.witnesses[0]) && b.writes(time.Second))
	}
}

func TestAFirstMachineRenewsASetupOfRelease040(t *testing.T) {
	w, a, b := calm(t, 6, 0)
	a.terms.newest().yields, b.terms.newest().yields = false, false
	w.must("another setup", w.until(5*time.Second, func() bool { return b.terms.newest().yields }))
}

func TestOnlyTheSecondMachineCanSignSubstitutes(t *testing.T) {
	w, a, b := calm(t, 6, 1)
	next := a.terms.newest().substituted(append(slices.Clone(w.want.Witnesses[1:]), w.witnesses[6].key))
	for _, h := range []*host{a, b} {
		s, err := parseSubstituted(h.signSetup(*next).signed)
		w.must("only the second's signature", err == nil && w.archive.madeSetup(s) == (h == b))
	}
	_, err := parseSubstituted(b.signSetup(*next.substituted(next.Witnesses[1:])).signed)
	w.must("no fewer witnesses", err != nil)
}

// The storms of TestSeeds begin at any moment of the second machine's changes.
func TestSeedsWithSubstitutes(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds+4)/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 6, 3)
			w.serve()
			w.mustRecover()
			a, b := leadAlone(w)
			w.must("a substitute", b.replaces(w.witnesses[1]))
			w.isolate(b, w.witnesses[2])
			w.must("a spare", w.until(2*substituteAfter, func() bool { return len(b.inForce()) == 2 }))
			w.run(w.under(200 * time.Millisecond))
			a.start()
			s := &storm{world: w, bears: budget(w.rand.IntN(int(budgets))), until: w.now + time.Minute}
			s.begin()
			w.run(time.Minute)
			s.mend()
			w.mustRecover()
		})
	}
}
