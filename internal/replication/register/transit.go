package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
)

// A long Append takes the link's stream, where later requests overtake it as datagrams. The witness answers those by saying
// that it lacks the entries or the manifest. To send them again each time would fill a thin line with copies, so a leader first
// gives them time to arrive. This decides only when things are sent, and no promise rests on it.

const (
	// An Append with transitRate bytes of entries and manifest, or more, is long. It gets a second for each so many, up to transitMost.
	transitRate = 32 << 10
	transitMost = 2 * rules.ReplyTime
)

// transit is a long Append that has not been answered. It has the entries from first to last, and counts as lost from until on.
type transit struct {
	first, last   uint64
	size, delta   int // its bytes, and those of them that are of the manifest
	sentAt, until time.Duration
}

func timeFor(bytes int, rate time.Duration) time.Duration {
	return time.Duration(bytes) * time.Second / rate
}

// noteTransit takes a request that has just been sent to a witness.
func (m *Machine) noteTransit(now clock.Instant, p *peer, r *Message) {
	size := sizeOf(r.Entries) + len(r.Delta)
	if size < transitRate {
		return
	}
	allowed, since := min(timeFor(size, transitRate), transitMost), m.reign.waitingAt
	if m.takesTurns(now) {
		allowed, since = min(timeFor(size, turnRate), turnMost), max(since, m.line.arrivedAt)
	}
	p.transits = slices.DeleteFunc(p.transits, func(t transit) bool { return t.until <= r.Sent })
	p.transits = append(p.transits, transit{r.From, r.From + uint64(len(r.Entries)) - 1, size, len(r.Delta), r.Sent, r.Sent + allowed})
	if g := &m.reign; g.waitingAt != never {
		g.transitTo = max(g.transitTo, since+allowed)
	}
}

// awaits reports whether an entry may still be on its way to the peer.
func (p *peer) awaits(now clock.Instant, seq uint64) bool {
	return slices.ContainsFunc(p.transits, func(t transit) bool { return t.first <= seq && seq <= t.last && now.Mono < t.until })
}

// withholds reports whether a witness is to be sent no Append for now. One that overtook a manifest would have that sent again.
func (m *Machine) withholds(now clock.Instant, p *peer) bool {
	return slices.ContainsFunc(p.transits, func(t transit) bool { return t.delta >= transitRate && !m.reached(now, t.until) }) ||
		p != &m.other && m.awaitsTurn(now, p)
}

// endTransit takes a Report. If that answers a long Append, all earlier ones have arrived or are lost,
// and the witness is due whatever it could not take because that came first.
func (m *Machine) endTransit(now clock.Instant, p *peer, r *Message) {
	i := slices.IndexFunc(p.transits, func(t transit) bool { return t.sentAt == r.Sent })
	if i < 0 {
		return
	}
	if overtaken := r.Sent < p.heard.asked.Mono; overtaken && !p.stored && i == len(p.transits)-1 {
		p.next, p.sentTail, p.retry = p.transits[i].last+1, nil, 0
	}
	m.noteArrival(now, p, p.transits[i])
	p.transits = slices.Delete(p.transits, 0, i+1)
}

// sendingLong reports whether a leader that still hears its witnesses may be waiting only for long Appends to arrive.
func (m *Machine) sendingLong(now clock.Instant) bool {
	return m.reign.transitTo != 0 && now.Mono < m.reign.transitTo+stuckTime && m.Status().Leased(now)
}
