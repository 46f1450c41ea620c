package link

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestInACrowdADialWithNoAnswerIsNotSoonRepeated(t *testing.T) {
	const members = 250 // so the longest wait is 7.5 s
	w := newWorld(t, members, 1)
	w.absent = unanswered
	m := w.start(0, func(m *Core) { m.warmer.congestion.Store(0) })
	w.until("all are down", func() bool { return m.Stats().Down == members-1 })
	w.run(m.longestIdleWait() + HandshakeTimeout) // in which each fails again
	before := m.dials
	w.run(30 * time.Second)
	if each := float64(m.dials-before) / (members - 1); each > 4.5 || each < 1 {
		t.Errorf("each member was dialled %.1f times in 30 s", each)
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
