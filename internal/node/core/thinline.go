package core

import (
	"fmt"
	"time"

	"tidewater/internal/replication/register"
)

// A leader sends a large write's segment to the other machine, its manifest to six witnesses, and its filters to the keepers.
// On a thin line those crowd out its lease, so the write fails however often it is tried. A node that finds its line to be
// that thin leaves the lead to its mirror, and then sends each write only once.
const (
	// thinRate is 1 Mbit/s. An upload is judged once it has waited for the line for thinAfter.
	thinRate, thinAfter = 125_000, 5 * time.Second
	// thinTime is how long that verdict counts.
	thinTime = 10 * time.Minute
)

var errThinLine = fmt.Errorf("this node's line is too thin to lead large writes, so it is handing over to its mirror: %w", register.ErrNotLeading)

// upload follows a segment on its way to the other machine.
type upload struct {
	waiting  bool // for the line, at every look since the time and the count of bytes below
	since    time.Duration
	from     uint64
	waitedAt time.Duration // the last look at which it did, or zero
}

// justMoved reports whether the segment is on its way, or the log has had no time to catch up since. Six copies for the witnesses would take far longer.
func (u *upload) justMoved(now time.Duration) bool {
	return u.waitedAt != 0 && now < u.waitedAt+3*time.Second
}

// crawls takes a look at the connection, and reports whether it has just spent thinAfter moving at under thinRate.
func (u *upload) crawls(now time.Duration, delivered uint64, more bool) bool {
	if more {
		u.waitedAt = now
	}
	was, took := *u, now-u.since
	if u.waiting && more && took < thinAfter {
		return false
	}
	u.waiting, u.since, u.from = more, now, delivered
	return was.waiting && more && delivered > was.from && float64(delivered-was.from) < thinRate*took.Seconds()
}

// offerForThinLine offers the lead, unless the mirror's line may be the thin one, and reports whether it has.
func (m *Member) offerForThinLine() bool {
	mirrorRate := m.cfg.Net.Path(m.Machine.Member().Machine(1)).Rate
	offered := (mirrorRate == 0 || mirrorRate > 2*thinRate) && m.cfg.UplinkQueued != nil && m.cfg.UplinkQueued() && m.mirrorCouldTake(0) &&
		m.standAside(fitAgain{at: m.cfg.Clock().Mono + thinTime}, "for ten minutes", errThinLine)
	if offered {
		m.Register.Urge()
	}
	return offered
}
