package links

import (
	"math/rand/v2"
	"time"
)

const (
	// framing is what a line carries for each packet beyond its IP header.
	framing = 18
	// burst is how long a line loses everything, when it does.
	burst = 10 * ms
	// At each handover a line loses everything for handoverLoss, and until handoverSlow is slower by handoverDelay each way.
	handoverEvery, handoverLoss, handoverSlow, handoverDelay = 15 * time.Second, 110 * ms, 610 * ms, 20 * ms
)

// Line is the queues and losses of one machine's access line. The times that it is given must not go back.
type Line struct {
	// Up is what the machine has sent, and Down what has reached its line.
	Up, Down Traffic

	world    *World
	machine  *Machine
	number   int
	rand     *rand.Rand
	phase    time.Duration // of its handovers
	holds    Freezes
	up, down queue
	reaches  []time.Duration // when the last packet for each machine gets there: a path keeps its order
	entered  time.Duration   // likewise for the last packet that came in
}

// Traffic counts the packets of one direction. Bytes includes IP headers, and the packets that were dropped or lost.
type Traffic struct {
	Packets, Bytes int64
	Dropped        int64 // packets, at a full queue
	Lost           int64 // packets, otherwise
}

// Plus returns the sum of t and sign times o.
func (t Traffic) Plus(sign int64, o Traffic) Traffic {
	return Traffic{t.Packets + sign*o.Packets, t.Bytes + sign*o.Bytes, t.Dropped + sign*o.Dropped, t.Lost + sign*o.Lost}
}

// queue is when one direction of a line will have sent all that it has taken.
type queue time.Duration

// Line returns a machine's line, with nothing on it.
func (w *World) Line(machine int) *Line {
	return &Line{
		world: w, machine: &w.Machines[machine], number: machine, rand: w.rand(machine, forPackets), reaches: make([]time.Duration, len(w.Machines)),
		phase: time.Duration(w.uniform(machine, forPhase, 0) * float64(handoverEvery)), holds: w.holds(machine),
	}
}

// Leave takes a packet from the machine, and returns when it reaches another machine's line.
func (l *Line) Leave(now time.Duration, to, size int) (at time.Duration, ok bool) {
	if at, ok = l.carry(now, size, &l.up, l.machine.Up, &l.Up); !ok {
		return 0, false
	}
	at += l.world.RoundTrip(l.number, to)/2 + time.Duration(l.rand.ExpFloat64()*float64(l.machine.Jitter))
	l.reaches[to] = max(at, l.reaches[to])
	return l.reaches[to], true
}

// Enter takes a packet that has reached the line, and returns when the machine's router has it.
func (l *Line) Enter(now time.Duration, size int) (at time.Duration, ok bool) {
	if at, ok = l.carry(now, size, &l.down, l.machine.Down, &l.Down); ok {
		l.entered = max(at, l.entered)
	}
	return l.entered, ok
}

func (l *Line) carry(now time.Duration, size int, q *queue, rate float64, count *Traffic) (at time.Duration, ok bool) {
	count.Packets, count.Bytes = count.Packets+1, count.Bytes+int64(size)
	m := l.machine
	if now < l.world.From {
		return now, true
	}
	now = l.holds.after(now)
	if at = now; rate > 0 {
		if time.Duration(*q)-now > m.Buffer {
			count.Dropped++
			return 0, false
		}
		at = max(now, time.Duration(*q)) + time.Duration(float64(size+framing)/rate*float64(time.Second))
		*q = queue(at)
	}
	handover := handoverSlow
	if m.Handovers {
		handover = (at + l.phase) % handoverEvery
	}
	switch {
	case handover < handoverLoss, l.rand.Float64() < m.Loss, l.world.uniform(l.number, forBursts, uint64(at/burst)) < m.BurstLoss:
		count.Lost++
		return 0, false
	case handover < handoverSlow:
		at += handoverDelay
	}
	return at, true
}
