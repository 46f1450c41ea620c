package manifest

import (
	"math"
	"time"

	"tidewater/internal/base/clock"
)

const (
	// minGap is the least time between two versions, unless the second has a new pledge.
	minGap = 500 * time.Millisecond
	// burst is how many widenings a quiet node publishes before it counts as busy.
	// In a congested network it is one.
	burst = 3
	// A busy node with fewer than steadyWrites in its last two versions waits a whole pace from its last beat, and so signs less often
	// than in its slots. Such writes are too far apart to bring many nodes into step.
	steadyWrites = 7
	// applyTime is how long a version waits for the store to apply the write that it is for. One that was signed
	// before would lack that write's sequence, and need another.
	applyTime = 100 * time.Millisecond
)

// pacer is the part of a Publisher's state that decides when a version that is due is signed. mu guards it.
type pacer struct {
	writes     [2]int // begun since the last version, and before that one since the last but one
	unfinished int    // writes
	awaits     bool   // a version waits only for those

	seen       urgency       // the highest since the last version
	dueSince   clock.Instant // when the beats stopped
	widenedAt  time.Duration // when the first write came that the last version does not cover
	quietAfter time.Duration // a write from then on is a quiet node's
	busy       bool          // the last version for a write waited for its slot
	trickles   bool          // and had few writes; see steadyWrites
	paidUntil  time.Duration // when the whole burst will be allowed again
}

// beginWriteLocked is called as a write begins to be widened for, and endWriteLocked once the store has applied it or
// failed to. The second reports whether that calls for a Tick.
func (p *Publisher) beginWriteLocked() { p.writes[0], p.unfinished = p.writes[0]+1, p.unfinished+1 }

func (p *Publisher) endWriteLocked() (wake bool) {
	p.unfinished--
	return p.due == current || p.awaits && p.unfinished == 0
}

// untilVersionLocked returns how long until the version that is due is to be signed.
func (p *Publisher) untilVersionLocked(now clock.Instant) time.Duration {
	if p.seen == current {
		p.dueSince = now
	}
	if p.seen < widened {
		p.widenedAt = now.Mono
	}
	p.seen = p.due
	age, pace := now.Mono-p.signedAt.Mono, p.paceLocked()
	var wait time.Duration
	switch {
	case p.due == pledged:
		return 0
	case p.release.Manifest == nil:
		return 0
	case p.due == urgent:
		return minGap - age
	case !p.conditions.Congested:
		wait = min(p.paidUntil-now.Mono-(burst-1)*pace, pace-age)
	case p.due == widened && p.widenedAt >= p.quietAfter: // being a witness does not make a node busy
	case p.due == widened:
		wait = p.untilSlotLocked(now, pace)
	default:
		wait = min(pace-age, p.untilSlotLocked(now, pace))
	}
	wait = max(wait, minGap-age)
	if p.awaits = wait <= 0 && p.unfinished > 0; p.awaits {
		return p.dueSince.Mono + applyTime - now.Mono
	}
	return wait
}

// pacedLocked notes that a version has been signed.
func (p *Publisher) pacedLocked(now time.Duration) {
	if pace := p.paceLocked(); p.due == widened {
		p.paidUntil = min(max(p.paidUntil, now)+pace, now+burst*pace)
		p.busy, p.trickles = p.conditions.Congested && p.widenedAt < p.quietAfter, p.writes[0]+p.writes[1] < steadyWrites
		p.quietAfter = p.widenedAt + 2*pace
	} else if prev := p.release.Manifest; prev == nil || prev.Roster != p.roster {
		p.busy, p.quietAfter = false, max(p.quietAfter, now+pace) // all members may have signed together
	}
	p.seen, p.awaits, p.writes = current, false, [2]int{0, p.writes[0]}
}

// untilSlotLocked returns how long until this node's next slot, or until its last beat is a pace old. A slot comes once in each pace,
// and the members' are spread evenly. Otherwise archives whose writes began or resumed together would publish together, for as long as they stayed busy.
func (p *Publisher) untilSlotLocked(now clock.Instant, pace time.Duration) time.Duration {
	last, least := p.release.Vouched, time.Duration(0)
	switch {
	case p.busy && p.trickles:
		least = pace
	case p.busy && p.release.Beat.Index == 0: // a change of pace moves the slots, and must not bring one soon after the last
		least = pace * 3 / 4
	}
	period := pace.Microseconds()
	into := (last.Add(least).Wall%period + period + int64(p.phase()*float64(period))) % period
	return last.Mono + min(least+time.Duration(period-into)*time.Microsecond, pace) - now.Mono
}

// phase is from 0 to 1, and spreads the members evenly.
func (p *Publisher) phase() float64 {
	_, phase := math.Modf(float64(p.cfg.Self) * math.Phi)
	return phase
}

// paceLocked returns the time between a busy node's versions.
func (p *Publisher) paceLocked() time.Duration {
	c := p.conditions
	// At a thin line's pace the second half of the counter lasts for years.
	c.Thin = c.Thin || p.ThinLine() || p.Version()&lastCounter > lastCounter/2
	return c.Pace(p.members)
}
