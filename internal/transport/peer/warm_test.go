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
