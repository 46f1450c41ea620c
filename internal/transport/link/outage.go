package link

import (
	"time"

	"tidewater/internal/base/wire"
)

// outage paces the redials of a link that is down.
type outage struct {
	since    time.Duration
	failures int
	// quietUntil is the earliest that a message may cause a dial.
	quietUntil time.Duration
	redial     Timer
}

// The wait between redials doubles from these, up to a limit in proportion to
// the alliance. That bounds the dials that a dead member draws from all others
// together. A member that restarts dials them itself.
const (
	firstDemandWait     = 20 * time.Millisecond
	demandWaitPerMember = 2 * time.Millisecond
	firstIdleWait       = 100 * time.Millisecond
	idleWaitPerMember   = 30 * time.Millisecond
	// A dial that times out may have met a line or a machine that is full of the others' dials. So the next wait is
	// the longest at once, and longer still if a peer that is plainly there stalls again. journal/bugs/storm-of-dials.md has the figures.
	stalledWaitPerMember = 120 * time.Millisecond
	mostDoublings        = 16
	// crowd is the fewest members whose dials could do that.
	crowd = 64
)

// failure is how a link went down.
type failure uint8

const (
	refused    failure = iota // or any other end that was quick, or expected
	unanswered                // a dial had no answer at all
	stalled                   // a dial connected, but its handshake timed out
)

func (l *link) markDownLocked(how failure) {
	l.status.Store(uint32(wire.Down))
	o, now := l.outage, l.core.now()
	if o == nil {
		o = &outage{since: now}
		l.outage = o
	} else {
		o.redial.Stop()
	}
	members, doublings := time.Duration(l.core.table.Load().roster.Slots()), min(o.failures, mostDoublings)
	if o.failures++; how != refused && members >= crowd {
		doublings = mostDoublings
	}
	if doublings > 0 {
		o.quietUntil = now + min(firstDemandWait<<doublings, max(members*demandWaitPerMember, 100*time.Millisecond))
	}
	wait := min(firstIdleWait<<doublings, l.core.longestIdleWait())
	if how == stalled && o.failures > 1 && members >= crowd {
		wait = members * stalledWaitPerMember
	}
	l.redialLocked(o, wait)
}

func (m *Core) longestIdleWait() time.Duration {
	return max(time.Duration(m.table.Load().roster.Slots())*idleWaitPerMember, time.Second)
}

// redialLocked dials within wait, though nothing needs the link yet. Like the warmer it gives way to
// congestion: when many members return at once, their handshakes would otherwise all time out together.
func (l *link) redialLocked(o *outage, wait time.Duration) {
	o.redial = l.core.cfg.Host.AfterFunc(l.core.random.within(wait), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		switch {
		case l.outage != o:
		case l.core.warmer.pausing():
			o.redial.Stop()
			l.redialLocked(o, wait)
		default:
			l.dialLocked(firm)
		}
	})
}
