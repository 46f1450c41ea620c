package link

import (
	"testing"
	"time"
)

func capped(rate int64) func(*Core) {
	return func(m *Core) {
		m.cfg.Uplink = rate
		m.pacer.rate.Store(rate)
	}
}

// answered reports whether the answer to an ask comes by its deadline.
func answered(asker, owner *machine, size int) bool {
	const deadline = 750 * time.Millisecond
	end := asker.world.now + deadline
	asker.inbox = nil
	asker.askWithin(deadline)
	owner.answer(owner.next(), counting(size))
	asker.run(end - asker.world.now)
	return len(asker.inbox) == 1 && len(asker.inbox[0].body) == size
}

func TestARoundTripThatWasReadInAQueueIsSoonForgotten(t *testing.T) {
	for _, members := range []int{2, 200} {
		w := newWorld(t, members, 1)
		w.oneWay = 10 * time.Millisecond
		asker, owner := w.start(0), w.start(1, capped(2_500_000))
		w.run(time.Minute)
		w.oneWay = 450 * time.Millisecond
		for range 3 {
			owner.linkTo(0).withSession(func(s *session) { s.pingLocked(w.now) })
			w.run(100 * time.Millisecond)
		}
		w.until("the queue is read", func() bool { return owner.Path(0).Remote() })
		w.run(200 * time.Millisecond)
		w.oneWay = 10 * time.Millisecond
		if w.run(2 * time.Second); !answered(asker, owner, 100_000) {
			t.Errorf("among %d, the reply was dropped", members)
		}
		if w.run(2 * owner.longestIdleWait()); owner.Path(0).RTT > 3*w.oneWay {
			t.Errorf("among %d, the round trip is still %v", members, owner.Path(0).RTT)
		}
	}
}

func TestALongPauseIsNoRoundTrip(t *testing.T) {
	w, asker, owner := farPair(t)
	owner.paused = true
	for range 2 {
		asker.linkTo(1).withSession(func(s *session) { s.pingLocked(w.now) })
	}
	w.run(14 * time.Second)
	owner.resume()
	if w.run(2 * w.oneWay); asker.Path(1).RTT > 3*w.oneWay {
		t.Errorf("the round trip is %v", asker.Path(1).RTT)
	}
}

func TestAnIdlePeerIsClearedOfAllThatItsGreetingSaid(t *testing.T) {
	for name, weak := range map[string]func(*Core){
		"poor":    func(m *Core) { m.pacer.rate.Store(50_000) },
		"halting": func(m *Core) { m.changeStanding(func(s *standing) { s.halting = true }) },
		"remote":  func(m *Core) { m.cfg.Host.(*machine).oneWay = 300 * time.Millisecond },
	} {
		for _, meddle := range []func([]byte, func([]byte)){nil, dropAll} {
			w := newWorld(t, 2, 1)
			w.oneWay = 20 * time.Millisecond
			a, b := w.start(0), w.start(1, weak)
			a.meddle = meddle
			seemsWeak := func() bool { p := a.Path(1); return p.Rate != 0 || p.Halting || p.Remote() }
			if w.run(time.Minute); !seemsWeak() {
				t.Fatalf("a %s peer has the path %+v", name, a.Path(1))
			}
			w.oneWay = 20 * time.Millisecond
			b.pacer.applyLocked()
			b.changeStanding(func(s *standing) { s.halting = false })
			if w.run(10 * time.Second); seemsWeak() || len(w.events) > 0 {
				t.Errorf("a peer that was %s has the path %+v, and %d timers are left", name, a.Path(1), len(w.events))
			}
		}
	}
}
