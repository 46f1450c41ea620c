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
// the archive's clock stays, and the answerer finds it Overdue.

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

func (r *replica) soleClock() bool { return r.today().Steady != 0 }

// nextClock is as in a store.Config.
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
func (r *replica) archiveClock() clock.Instant {
	now := r.cfg.Clock()
	now.Wall = int64(r.nextClock(r.Store.Clock()))
	return now
}
