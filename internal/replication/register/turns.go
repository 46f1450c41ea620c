package register

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
)

// Six streams at once make a thin line drop most of its packets, among them those that renew the lease. So a leader whose
// line is thin sends long Appends to one witness after another. No promise rests on this.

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
	rate      int           // as given to NoteThinLine, if none has been answered since
}

func (l *line) noteThin(now clock.Instant) { l.thinTo.Store(int64(now.Mono + thinTime)) }

// ThinLine reports whether the machine's uplink counts as thin. It takes no lock.
func (m *Machine) ThinLine(now clock.Instant) bool { return int64(now.Mono) < m.line.thinTo.Load() }

// NoteThinLine says that the machine's uplink has been found too thin for six long Appends at once,
// by an upload that moved at rate bytes a second.
func (m *Machine) NoteThinLine(rate int) {
	m.update(func(now clock.Instant) {
		m.line.noteThin(now)
		m.line.rate = rate
	})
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

func (m *Machine) noteArrival(now clock.Instant, p *peer, t transit) {
	m.line.arrivedAt, m.line.rate, p.rate = now.Mono, 0, 0
	if took := now.Mono - t.sentAt; took < timeFor(t.size, wideRate) {
		m.line.thinTo.Store(0)
	} else if m.takesTurns(now) {
		p.rate = int(float64(t.size) / took.Seconds())
	}
}

func (p *peer) stillAnswers(now clock.Instant) bool { return p.heard.age(now) < sweepEvery+renewEvery }

// turnEnds returns when the uplink has had time to carry a long Append twice, at the best rate that it has shown.
// One that takes longer is held up elsewhere, and the other witnesses need not wait for it.
func (m *Machine) turnEnds(now clock.Instant, t transit) time.Duration {
	rate := m.line.rate
	for _, p := range m.witnesses {
		if p.stillAnswers(now) {
			rate = max(rate, p.rate)
		}
	}
	if rate == 0 {
		return t.until
	}
	return min(t.until, t.sentAt+timeFor(2*t.size, time.Duration(rate)))
}

// awaitsTurn reports whether it is the turn of a witness that still answers, and p's next Append may be long too.
func (m *Machine) awaitsTurn(now clock.Instant, p *peer) bool {
	return m.takesTurns(now) && slices.ContainsFunc(m.witnesses, func(q *peer) bool {
		return q.stillAnswers(now) && slices.ContainsFunc(q.transits, func(t transit) bool {
			return !m.reached(now, m.turnEnds(now, t)) && t.delta+m.bytesLacked(p) >= transitRate
		})
	})
}

// bytesLacked returns the size of the entries that a witness has not confirmed.
func (m *Machine) bytesLacked(p *peer) int {
	w := &m.reign.sent
	if w.tail == nil || p.holds.Epoch != w.tail.Epoch || p.holds.Seq <= w.tail.Floor {
		return sizeOf(w.entries)
	}
	return sizeOf(w.entries[min(p.holds.Seq-w.tail.Floor, uint64(len(w.entries))):])
}

// inTurn returns the witnesses. If they take turns, the one that has waited longest is first.
func (m *Machine) inTurn(now clock.Instant) []*peer {
	if !m.takesTurns(now) {
		return m.witnesses
	}
	return slices.SortedStableFunc(slices.Values(m.witnesses), func(a, b *peer) int { return cmp.Compare(a.tailAt, b.tailAt) })
}
