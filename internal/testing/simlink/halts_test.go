package simlink

import (
	"testing"
	"time"

	"tidewater/internal/testing/links"
)

func TestDistantPeersLearnWhichMachineHaltsByHabit(t *testing.T) {
	w := newWorld(t, "sites", 1, make([]links.NAT, 3)...)
	w.startRest()
	w.within(10*time.Second, "all links are up", func() bool { return w.everyPair(isUp) })
	slow, asker, other := w.machines[0], w.machines[1], w.machines[2]
	halt := func(d time.Duration) {
		asker.ask(slow)
		slow.pausedUntil = w.now + d
		w.run(d + 20*time.Millisecond)
	}
	known := func() bool { return other.Path(slow.id).Halting }

	halt(4 * time.Second)
	if w.run(3 * time.Minute); known() || slow.Path(slow.id).Halting {
		t.Fatal("one pause counts as a habit")
	}
	for range 20 {
		halt(150 * time.Millisecond)
	}
	w.within(time.Second, "a peer that has asked nothing knows", known)
	w.within(2*time.Minute, "it knows that the halts have ended", func() bool { return !known() })
}
