package link

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestInACrowdADialThatTimesOutIsNotSoonRepeated(t *testing.T) {
	const members = 250 // so the longest waits are 7.5 and 30 s
	for how, most := range map[failure]float64{unanswered: 4.5, stalled: 2} {
		w := newWorld(t, members, 1)
		w.absent = how
		m := w.start(0, func(m *Core) { m.warmer.congestion.Store(0) })
		w.until("all are down", func() bool { return m.Stats().Down == members-1 })
		w.run(m.longestIdleWait() + HandshakeTimeout) // in which each fails again
		before := m.dials
		w.run(30 * time.Second)
		if each := float64(m.dials-before) / (members - 1); each > most || each < 1 {
			t.Errorf("after failure %d, each member was dialled %.1f times in 30 s", how, each)
		}
	}
}

func TestALinkWhoseHandshakesStalledAtABusyStartIsSoonBack(t *testing.T) {
	w := newWorld(t, 250, 1)
	w.absent = stalled
	m := w.start(0)
	m.warmer.stop()
	m.Connect(1)
	w.until("two dials have failed", func() bool { return len(m.downs) == 2 })
	w.start(1).warmer.stop()
	if w.run(time.Second); m.Path(1).State != wire.Up {
		t.Errorf("the link is %+v", m.Path(1))
	}
}

// A dial with no answer would be taken to have met a router, and be made again through relays.
func TestADialsWaitAtItsOwnHostIsNotHeldAgainstThePeer(t *testing.T) {
	w := newWorld(t, 2, 1)
	m := w.start(0)
	m.warmer.stop()
	m.Connect(1)
	d := m.linkTo(1).dial
	d.stopLocked()
	w.run(ConnectTimeout)
	if d.Leaving(); d.swallowedLocked() || d.left != w.now {
		t.Errorf("at %v it began at %v, and left at %v", w.now, d.began, d.left)
	}
	if w.run(ConnectTimeout); !d.swallowedLocked() {
		t.Error("the peer's own silence does not count")
	}
}
