package register

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
)

// Six streams at once make a thin line drop most of its packets, among them those that renew the lease. So a leader whose
// line is thin sends long Appends to one witness after another, and meanwhile asks only for leases. No promise rests on this.

const (
	// thinTime is how long a line counts as thin, unless a long Append arrives at wideRate bytes a second.
	thinTime = 10 * time.Minute
	wideRate = 500_000
	// A long Append that has the line to itself gets a second for each turnRate bytes, up to turnMost.
	turnRate = 16 << 10
	turnMost = 20 * time.Second
)

// line is what a machine knows of its uplink.
type line struct {
	thinTo    atomic.Int64  // on the monotonic clock
	arrivedAt time.Duration // when a long Append was last answered
}

func (l *line) noteThin(now clock.Instant) { l.thinTo.Store(int64(now.Mono + thinTime)) }

// ThinLine reports whether the machine's uplink counts as thin. It takes no lock.
func (m *Machine) ThinLine(now clock.Instant) bool { return int64(now.Mono) < m.line.thinTo.Load() }

// NoteThinLine says that the machine's uplink has been found too thin for six long Appends at once.
func (m *Machine) NoteThinLine() {
	m.update(func(now clock.Instant) { m.line.noteThin(now) })
}

func (m *Machine) takesTurns(now clock.Instant) bool {
	return m.ThinLine(now) && m.state.Leads()
}

// judgeLine finds the line thin if most witnesses have left a long Append unanswered for stuckTime.
func (m *Machine) judgeLine(now clock.Instant) {
	slow := 0
	for _, p := range m.witnesses {
		if slices.ContainsFunc(p.transits, func(t transit) bool { return t.sentAt+stuckTime <= now.Mono && now.Mono < t.until+stuckTime }) {
			slow++
		}
	}
	if 2*slow > len(m.witnesses) {
		m.line.noteThin(now)
	}
}

func (l *line) noteArrival(now clock.Instant, t transit) {
	if l.arrivedAt = now.Mono; now.Mono-t.sentAt < timeFor(t.size, wideRate) {
		l.thinTo.Store(0)
	}
}

// lineTaken reports whether it is the turn of a witness that still answers.
func (m *Machine) lineTaken(now clock.Instant) bool {
	return m.takesTurns(now) && slices.ContainsFunc(m.witnesses, func(p *peer) bool {
		return p.heard.age(now) < sweepEvery+renewEvery && slices.ContainsFunc(p.transits, func(t transit) bool { return !m.reached(now, t.until) })
	})
}

// inTurn returns the witnesses. If they take turns, the one that has waited longest is first.
func (m *Machine) inTurn(now clock.Instant) []*peer {
	if !m.takesTurns(now) {
		return m.witnesses
	}
	return slices.SortedStableFunc(slices.Values(m.witnesses), func(a, b *peer) int { return cmp.Compare(a.tailAt, b.tailAt) })
}
