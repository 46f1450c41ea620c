package core

import (
	"time"

	"tidewater/internal/summary/manifest"
)

// A leader sends a large write's segment to the other machine, its manifest to six witnesses, and its filters to the keepers.
// The first of those shows whether the line is so thin that the others must be held back, or they would crowd out the lease.

// thinRate is 2 Mbit/s. An upload is judged once it has waited for the line for thinAfter.
const thinRate, thinAfter = 250_000, 2 * time.Second

// upload follows a segment on its way to the other machine.
type upload struct {
	rate     int  // in bytes a second, when crawls has just reported true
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
	if !was.waiting || !more || delivered <= was.from {
		return false
	}
	u.rate = int(float64(delivered-was.from) / took.Seconds())
	return u.rate < thinRate
}

func (r *replica) thinLine() bool { return r.Register.ThinLine(r.cfg.Clock()) }

func (m mirrorPublisher) ThinLine() (thin bool) {
	m.with(func(p *manifest.Publisher) { thin = p.ThinLine() })
	return thin
}
