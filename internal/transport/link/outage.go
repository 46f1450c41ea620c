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
	mostDoublings       = 16
	// A dial with no answer has sent several SYNs, where a refused one sends one. Among crowd members or more it counts for so many more failures.
	unansweredDoublings = 4
	crowd               = 64
)

// markDownLocked follows a break or a failed dial.
func (l *link) markDownLocked(unanswered bool) {
	l.status.Store(uint32(wire.Down))
	o, now := l.outage, l.core.now()
	if o == nil {
		o = &outage{since: now}
		l.outage = o
	} else {
		o.redial.Stop()
	}
	members, doublings := time.Duration(l.core.table.Load().roster.Slots()), min(o.failures, mostDoublings)
	if o.failures++; unanswered && members >= crowd {
		doublings += unansweredDoublings
	}
	if doublings > 0 {
		o.quietUntil = now + min(firstDemandWait<<doublings, max(members*demandWaitPerMember, 100*time.Millisecond))
	}
	l.redialLocked(o, min(firstIdleWait<<doublings, l.core.longestIdleWait()))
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
