package gossip

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/view"
)

// A relay can lie about a beat's age, and then only its date shows that it is old. That fails if the owner's clock is fast, or the
// planner's is slow or has stood still. So neither trusts its own clock alone. Each frame has its sender's date. An owner dates its
// beats no later, and a planner judges them at no earlier a time, than half of its neighbours and at least two say that it is.
// Both corrections only make a beat older.

// dateSlack is the error that is left uncorrected. Twice that fits between a lease and the 30 s that are promised.
const dateSlack = 400 * time.Millisecond

// wallClock bounds what a neighbour's wall clock read when our monotonic one read zero, as a time since 1970.
type wallClock struct {
	least, most time.Duration
	known       bool
}

// dates is what this node makes of its neighbours' clocks.
type dates struct {
	// floor is the least of the clocks that agree, or zero. No entry of the view rests on a lower one than shownFloor.
	floor, shownFloor time.Duration
	ahead             time.Duration // how much earlier than its own clock this node dates its beats

	clocksMu sync.Mutex
	clocks   neighbourClocks
}

// agreedClock returns the highest value that enough neighbours' clocks reach.
func (g *Gossip) agreedClock(value func(wallClock) time.Duration) (_ time.Duration, ok bool) {
	values := make([]time.Duration, 0, maxLinks)
	for _, l := range g.links {
		if l.wall.known {
			values = append(values, value(l.wall))
		}
	}
	enough := max((len(values)+1)/2, 2)
	if len(values) < enough {
		return 0, false
	}
	slices.Sort(values)
	return values[len(values)-enough], true
}

// noteDate takes the date of a frame that echoes our session, and so was made between that echo and now.
func (g *Gossip) noteDate(l *link, h *header) {
	if h.date == 0 {
		return
	}
	l.wall = wallClock{h.date - g.now.Mono, h.date + time.Millisecond - h.echo, true}
	g.floor, _ = g.agreedClock(func(c wallClock) time.Duration { return c.least })
	g.noteClocks(l.wall)
	if g.shownFloor = min(g.shownFloor, g.floor); g.floor < g.shownFloor+dateSlack {
		return
	}
	g.shownFloor = g.floor
	g.cfg.View.Write(func(s *view.State) {
		for _, m := range g.roster.Members {
			if e := &s.Entries[m.ID]; e.Manifest != nil {
				e.Vouched.Mono = min(e.Vouched.Mono, g.vouchedAt(m.ID, e.Vouched.Wall, e.Vouched.Mono).Mono)
			}
		}
	})
}

// vouchedAt returns what the view is to hold of a beat with this date, which the relays put at a time on our clock.
func (g *Gossip) vouchedAt(id wire.NodeID, date int64, relayed time.Duration) clock.Instant {
	if id == g.cfg.Self && !g.second() {
		return clock.Instant{Wall: date + g.ahead.Microseconds(), Mono: relayed}
	}
	if g.floor > 0 {
		relayed = max(min(relayed, sinceEpoch(date)-g.floor), -maxTime)
	}
	return clock.Instant{Wall: date, Mono: relayed}
}

// maxDate bounds dates, so that adding a timestamp cannot overflow.
const maxDate = 4 * maxTime

func sinceEpoch(wall int64) time.Duration {
	return time.Duration(min(max(wall, 0), maxDate.Microseconds())) * time.Microsecond
}

// dated returns the time by which this node dates a version or a beat. Each change of the correction costs a version.
func (g *Gossip) dated(now clock.Instant) clock.Instant {
	g.mu.Lock()
	defer g.mu.Unlock()
	var ahead time.Duration
	if negated, ok := g.agreedClock(func(c wallClock) time.Duration { return -c.most }); ok {
		ahead = max(sinceEpoch(now.Wall)-now.Mono+negated, 0)
	}
	if (ahead - g.ahead).Abs() > dateSlack {
		g.ahead = ahead
	}
	now.Wall -= g.ahead.Microseconds()
	return now
}
