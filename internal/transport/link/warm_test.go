package link

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestACoreIsIntroducedOnceItHasTriedEveryMember(t *testing.T) {
	w := newWorld(t, 5, 1) // of which one never starts
	for id := range 3 {
		w.start(id).warmer.stop()
	}
	last := w.start(3)
	w.until("it is introduced", last.Introduced)
	if s := last.Stats(); s.Up != 3 || s.Cold != 1 || w.now >= introduceWithin {
		t.Errorf("at %v: %+v", w.now, s)
	}
	if w.run(2 * restTime); last.Stats().Down != 1 {
		t.Errorf("after a second pass: %+v", last.Stats())
	}
}

func TestTheWarmerKeepsFewDialsWorkingAndTakesUpNewMembers(t *testing.T) {
	const members = 3 * maxWarmDials
	w := newWorld(t, members, 1)
	w.oneWay = time.Second
	first := w.start(0, func(m *Core) { m.warmer.congestion.Store(0) })
	if w.run(WorkingTime - time.Millisecond); first.dials != maxWarmDials {
		t.Errorf("%d dials at once", first.dials)
	}
	if w.run(3 * WorkingTime); first.dials != members-1 {
		t.Errorf("%d dials, while distant members hold up the first", first.dials)
	}
	w.run(time.Minute)
	entry := w.Admit(addrOf(members))
	w.start(members).warmer.stop()
	if err := first.cfg.CatchUp(entry); err != nil {
		t.Fatal(err)
	}
	w.until("the newcomer is linked", func() bool { return first.Path(members).State == wire.Up })
}

func TestIdleRedialsWaitOutCongestionButAMessageDoesNot(t *testing.T) {
	w := newWorld(t, 2, 1)
	survivor, victim := w.pair()
	survivor.warmer.lastReached.Store(int64(w.now))
	survivor.warmer.congestion.Store(int64(3 * time.Second))
	before := survivor.dials
	victim.stop()
	if w.run(time.Second); survivor.dials != before {
		t.Fatalf("%d dials during the pause", survivor.dials-before)
	}
	if survivor.ask(1, nil); survivor.dials != before+1 {
		t.Fatal("the message caused no dial")
	}
	survivor.warmer.congestion.Store(0)
	w.until("redials go on", func() bool { return survivor.dials > before+1 })
}

func TestACoreWithDistantMembersIsIntroducedOnlyOnceItHasDialledAll(t *testing.T) {
	for trip, waits := range map[time.Duration]bool{time.Millisecond: false, 200 * time.Millisecond: true} {
		w := newWorld(t, 250, 1)
		n := w.start(0, func(m *Core) { m.warmer.congestion.Store(int64(maxCongestion)) }) // so that a pass takes over six minutes
		n.linkTo(1).rtt.Store(int64(trip))
		if w.run(introduceWithin); n.Introduced() == waits {
			t.Errorf("with a round trip of %v, Introduced is %v", trip, waits)
		}
		if w.run(introduceFarWithin); !n.Introduced() {
			t.Errorf("with a round trip of %v, it waits without end", trip)
		}
	}
}
