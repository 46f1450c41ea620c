package manifest

import (
	"math"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/summary/manifest/released"
)

const (
	// minGap is the least time between two versions, unless the second has a new pledge.
	minGap = 500 * time.Millisecond
	// burst is how many widenings a quiet node publishes before it counts as busy.
	// In a congested network it is one.
	burst = 3
	// A busy node signs once in perMember times the roster's size, within these
	// bounds, so that every member takes in about 25 versions a second, or as few
	// as let a new word be found within 12 s.
	perMember = 40 * time.Millisecond
	minPace   = time.Second
	maxPace   = 9 * time.Second
	// applyTime is how long a version waits for the store to apply the write that it is for. One that was signed
	// before would lack that write's sequence, and need another.
	applyTime = 100 * time.Millisecond
)

// pacer is the part of a Publisher's state that decides when a version that is due is signed. mu guards it.
type pacer struct {
	unfinished int  // writes
	awaits     bool // a version waits only for those

	seen       urgency       // the highest since the last version
	dueSince   time.Duration // when the beats stopped
	widenedAt  time.Duration // when the first write came that the last version does not cover
	quietAfter time.Duration // a write from then on is a quiet node's
	busy       bool          // the last version for a write was a busy node's
	paidUntil  time.Duration // when the whole burst will be allowed again
}

// beginWriteLocked is called as a write begins to be widened for, and endWriteLocked once the store has applied it or
// failed to. The second reports whether that calls for a Tick.
func (p *Publisher) beginWriteLocked() { p.unfinished++ }

func (p *Publisher) endWriteLocked() (wake bool) {
	p.unfinished--
	return p.due == current || p.awaits && p.unfinished == 0
}

// untilVersionLocked returns how long until the version that is due is to be signed.
func (p *Publisher) untilVersionLocked(now clock.Instant) time.Duration {
	if p.seen == current {
		p.dueSince = now.Mono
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
	case p.release.Manifest == nil && p.stage == released.Unsure:
		return p.dueSince + minGap - now.Mono
	case p.release.Manifest == nil:
		return 0
	case p.due == urgent:
		return minGap - age
	case !p.congested:
		wait = min(p.paidUntil-now.Mono-(burst-1)*pace, pace-age)
	case p.due == widened && p.widenedAt >= p.quietAfter: // being a witness does not make a node busy
	case p.due == widened && p.busy:
		wait = p.dueSince + pace - now.Mono
	default:
		wait = min(pace-age, p.untilSlotLocked(now, pace))
	}
	wait = max(wait, minGap-age)
	if p.awaits = wait <= 0 && p.unfinished > 0; p.awaits {
		return p.dueSince + applyTime - now.Mono
	}
	return wait
}

// pacedLocked notes that a version has been signed.
func (p *Publisher) pacedLocked(now time.Duration) {
	if pace := p.paceLocked(); p.due == widened {
		p.paidUntil = min(max(p.paidUntil, now)+pace, now+burst*pace)
		p.busy, p.quietAfter = p.congested && p.widenedAt < p.quietAfter, p.widenedAt+2*pace
	} else if prev := p.release.Manifest; prev == nil || prev.Roster != p.roster {
		p.busy, p.quietAfter = false, max(p.quietAfter, now+pace) // all members may have signed together
	}
	p.seen, p.awaits = current, false
}

// untilSlotLocked returns how long until this node's first slot after its last version, in which it
// signs as it becomes busy. Members' slots are spread evenly over the pace. Otherwise archives
// that became busy together would publish together, for as long as they stayed busy.
func (p *Publisher) untilSlotLocked(now clock.Instant, pace time.Duration) time.Duration {
	period := pace.Microseconds()
	into := (p.signedAt.Wall + int64(p.phase()*float64(period))) % period
	return time.Duration(p.signedAt.Wall+period-into-now.Wall) * time.Microsecond
}

// phase is from 0 to 1, and spreads the members evenly.
func (p *Publisher) phase() float64 {
	_, phase := math.Modf(float64(p.cfg.Self) * math.Phi)
	return phase
}

// paceLocked returns the time between a busy node's versions. The old version's
// lease must last until the new one has spread.
func (p *Publisher) paceLocked() time.Duration {
	pace := time.Duration(p.members) * perMember
	if p.Version()&lastCounter > lastCounter/2 {
		pace = maxPace // the rest of the counter then lasts for years
	}
	return max(min(pace, maxPace, Lease-BeatEvery-p.spread), minPace)
}
