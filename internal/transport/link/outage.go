package link

import (
	"time"

	"tidewater/internal/base/wire"
)

// outage paces the redials of a link that is down.
type outage struct {
	since    time.Duration
	failures int
	stalls   int // those of them that were noHandshake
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

// setback is how a link came to be down, or stays so.
type setback uint8

const (
	broke       setback = iota // its connection ended, or a dial failed in any other way than these
	noAnswer                   // a dial had none at all
	noHandshake                // a dial connected, and then ran out of time
)

// freeStalls is how many handshakes of an outage may run out of time at no cost, as they do at a busy start.
// After that, in a crowd, the peer is left alone for twice the longest wait, since each handshake adds to its work.
const freeStalls = 2

// markDownLocked follows a break or a failed dial.
func (l *link) markDownLocked(how setback) {
	l.status.Store(uint32(wire.Down))
	o, now := l.outage, l.core.now()
	if o == nil {
		o = &outage{since: now}
		l.outage = o
	} else {
		o.redial.Stop()
	}
	members, doublings := time.Duration(l.core.table.Load().roster.Slots()), min(o.failures, mostDoublings)
	if o.failures++; how == noAnswer && members >= crowd {
		doublings += unansweredDoublings
	}
	if doublings > 0 {
		o.quietUntil = now + min(firstDemandWait<<doublings, max(members*demandWaitPerMember, 100*time.Millisecond))
	}
	wait := min(firstIdleWait<<doublings, l.core.longestIdleWait())
	if o.stalls += int(bit(how == noHandshake)); how == noHandshake && o.stalls > freeStalls && members >= crowd {
		wait = 2 * l.core.longestIdleWait()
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
