package core

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/gossip"
)

// The archive's clock decides embargoes. It goes forward only to a time that this machine and others have reached, and back only if
// it is ahead of both. So one machine's wrong clock neither ends an embargo nor brings one back.
//
// A lone node whose clock goes back to before its start cannot tell which of the two times was wrong. If an embargo ends between them,
// it doubts the time, and answers only its own readers. The archive's clock then stays, so that a passing fault hides nothing from followers.
// But the next entry that has a clock takes it back, or a new record's embargo would end at once.

// aheadSlack is how far ahead the archive's clock may stay, since its other machine may have set it.
const aheadSlack = record.Time(10 * time.Second / time.Microsecond)

// todayAt returns the time of day at a machine, which may have no Planning yet. A lone member confirms its own.
func todayAt(p *Planning, chain *roster.Chain, now clock.Instant) gossip.Today {
	today := gossip.Unconfirmed(now)
	if p != nil && p.Gossip != nil {
		today = p.Gossip.Today(now)
	}
	today.Confirmed = today.Confirmed || chain != nil && len(chain.Current().Members) == 1
	return today
}

func (m *Mirror) today() gossip.Today {
	p, chain := m.Planning()
	return todayAt(p, chain, m.cfg.Clock())
}

func (r *replica) latestToday() record.Time { return r.today().Latest }

// soleClock is as in a store.Config.
func (r *replica) soleClock() bool {
	today := r.today()
	return !today.Elsewhere || r.Store == nil || r.Store.Clock() > today.Earliest+aheadSlack
}

// doubtsTime reports whether a lone node's clock has gone back past the end of an embargo, and is still there.
func (m *Member) doubtsTime() bool {
	until := m.doubtedUntil.Load()
	return until != 0 && m.cfg.Clock().Wall < until && m.today().Steady != 0
}

// entryClock is a member's store.Config.NextClock.
func (m *Member) entryClock(from record.Time) record.Time {
	next, now := m.nextClock(from), record.Time(m.cfg.Clock().Wall)
	if next <= now+aheadSlack {
		return next
	}
	if today := m.today(); !today.Confirmed || today.Steady == 0 {
		return next
	}
	m.doubtedUntil.Store(max(m.doubtedUntil.Load(), int64(next)))
	return now
}

// nextClock returns the time to which the archive's clock is to be moved.
func (r *replica) nextClock(from record.Time) record.Time {
	today := r.today()
	switch latest := max(today.Latest, record.Time(r.cfg.Clock().Wall)); {
	case !today.Confirmed || r.Store == nil: // a mirror may be closing its store
		return from
	case from <= latest+aheadSlack:
		return max(from, today.Earliest)
	case today.Steady > latest+aheadSlack && r.Store.EmbargoEnded(latest, today.Steady):
		return min(from, today.Steady)
	default:
		return latest
	}
}

// archiveClock gives the time by which a write would now be decided.
func (r *replica) archiveClock() clock.Instant { return r.clockBy(r.nextClock) }

func (m *Member) archiveClock() clock.Instant { return m.clockBy(m.entryClock) }

func (r *replica) clockBy(next func(record.Time) record.Time) clock.Instant {
	now := r.cfg.Clock()
	now.Wall = int64(next(r.Store.Clock()))
	return now
}
