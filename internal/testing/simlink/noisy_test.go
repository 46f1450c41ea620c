package simlink

import (
	"testing"
	"time"

	"tidewater/internal/testing/links"
	"tidewater/internal/transport/link"
)

func (w *world) packetsFor(purposes ...string) (n uint64) {
	for _, m := range w.machines {
		for _, t := range m.Stats().Sent {
			for _, purpose := range purposes {
				if t.Purpose == purpose {
					n += t.Packets
				}
			}
		}
	}
	return n
}

// chat has random pairs exchange replies of 8 KB, 400 times a second.
func (w *world) chat(d time.Duration) {
	for end := w.now + d; w.now < end; w.run(2500 * time.Microsecond) {
		from, to := w.machines[w.random.IntN(len(w.machines))], w.machines[w.random.IntN(len(w.machines))]
		if to.answer = filler[:8000]; from != to {
			from.ask(to)
		}
	}
}

func TestMachinesThatHoldUpTheirPacketsFindNoLimitAndRepeatLittle(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, "sites,noisy", seed, make([]links.NAT, 9)...)
		w.startRest()
		w.chat(20 * time.Second)
		spare := func() uint64 { return w.packetsFor("retry", "chase", "parity", "trial") }
		before, useful := spare(), w.packetsFor("ask", "ask_reply")
		w.chat(10 * time.Second)
		if wasted, useful := spare()-before, w.packetsFor("ask", "ask_reply")-useful; wasted > useful/20 {
			t.Errorf("seed %d: %d packets beside %d useful ones", seed, wasted, useful)
		}
		for _, m := range w.machines {
			if m.rate() != 0 {
				t.Errorf("seed %d: machine %d has a rate of %v", seed, m.id, m.rate())
			}
		}
	}
}

func TestALineThatNarrowsIsFoundThoughNothingWasLostBefore(t *testing.T) {
	const up = 4 * mbit
	w, owner := oneThinLine(t, 0, link.Limits{})
	owner.answer = []byte("short")
	for i := range 3000 {
		w.machines[1+i%7].ask(owner)
		w.run(2 * time.Millisecond)
	}
	w.lines.Machines[0].Up = up
	if w.demand(owner, 2*up, 6*time.Second); owner.rate() < up/2 || owner.rate() > 2*up {
		t.Errorf("it has a rate of %v", owner.rate())
	}
}

func TestAStarvedProcessTakesNoServerForJammed(t *testing.T) {
	t.Parallel()
	f, _ := busyFarm(t)
	jams := func() (n uint64) {
		for _, p := range f.tenants {
			if p.server == 0 {
				n += p.Stats().Jams
			}
		}
		return n
	}
	before := jams()
	f.starved, f.halt, f.watched.Depth = true, 750*time.Millisecond, 1e6
	for range 5 { // the tunnel stands still with the processes, so their timers come before the answers
		f.watched.Rate = 100
		f.Advance(f.halt)
		f.watched.Rate = 1e6
		f.Advance(f.halt)
	}
	if jams() > before {
		t.Errorf("it found %d jams", jams()-before)
	}
}

func TestAmongManyHostsNoneIsLeftSilentForHalfAMinute(t *testing.T) {
	const hosts, forgetful = 260, 30 * time.Second
	w := newWorld(t, "sites", 1, make([]links.NAT, hosts)...)
	watched := w.start(0, link.Limits{})
	for id := 1; id < hosts; id++ {
		w.startCold(id, link.Limits{})
	}
	w.run(forgetful)
	last, longest := map[[2]int]time.Duration{}, time.Duration(0)
	w.network.Blocks = func(from, to int) bool {
		if at, sent := last[[2]int{from, to}]; sent {
			longest = max(longest, w.now-at)
		}
		last[[2]int{from, to}] = w.now
		return false
	}
	before := watched.sent("trial")
	w.run(2 * forgetful)
	if perSecond := (watched.sent("trial") - before) / 60; len(last) != 2*(hosts-1) || longest >= forgetful || perSecond > 5*hosts {
		t.Errorf("%d ways were used, one after %v, for %d bytes a second", len(last), longest, perSecond)
	}
}
