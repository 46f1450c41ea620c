package peer

import (
	"testing"
	"time"

	"tidewater/internal/transport/wire"
)

func TestIdleRedialsWaitOutCongestionButAMessageDoesNot(t *testing.T) {
	a := newAlliance(t, 2)
	survivor, victim := start(t, a, 0), start(t, a, 1)
	survivor.reaches(t, victim)
	eventually(t, "the warmer is done", survivor.Introduced)
	now := time.Now()
	survivor.lastReached.Store(&now)
	survivor.congestion.Store(int64(time.Second * 3))
	before := survivor.failedDials.Load()
	victim.stop()
	survivor.await(t, 1, wire.Down)

	l := survivor.linkTo(1)
	timer := func() *time.Timer {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.outage.redial
	}
	first := timer()
	eventually(t, "the redial comes due", func() bool { return timer() != first })
	if failed := survivor.failedDials.Load(); failed != before {
		t.Fatalf("%d dials during the pause", failed-before)
	}
	survivor.Send(1, wire.Ask, nil)
	eventually(t, "the message causes a dial", func() bool { return survivor.failedDials.Load() > before })
	survivor.congestion.Store(0)
	eventually(t, "redials go on", func() bool { return survivor.failedDials.Load() > before+1 })
}

func TestAMeshWithDistantMembersIsIntroducedOnlyOnceItHasDialledAll(t *testing.T) {
	for trip, waits := range map[time.Duration]bool{time.Millisecond: false, 200 * time.Millisecond: true} {
		a := newAlliance(t, 4)
		n := start(t, a, 0, func(m *Mesh) { m.congestion.Store(int64(time.Hour)) }) // so that it pauses after its first dial
		eventually(t, "that dial has ended", func() bool { return n.failedDials.Load() > 0 })
		n.linkTo(1).rtt.Store(int64(trip))
		n.warmingSince.Store(new(time.Now().Add(-introduceWithin)))
		if n.Introduced() == waits {
			t.Errorf("with a round trip of %v, Introduced is %v", trip, waits)
		}
		if n.warmingSince.Store(new(time.Now().Add(-introduceFarWithin))); !n.Introduced() {
			t.Errorf("with a round trip of %v, it waits without end", trip)
		}
	}
}
