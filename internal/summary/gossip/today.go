package gossip

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/record"
)

// Today bounds the time of day, if at most one of the clocks of this machine and its neighbours is wrong.
type Today struct {
	Earliest, Latest record.Time
	// Confirmed is false until a neighbour has been heard. Both bounds are then the machine's own time.
	Confirmed bool
}

// Unconfirmed returns what a machine's own clock says.
func Unconfirmed(now clock.Instant) Today {
	return Today{Earliest: record.Time(now.Wall), Latest: record.Time(now.Wall)}
}

// neighbourClocks is what the neighbours last said. It outlasts their links, since it goes by the monotonic clock.
type neighbourClocks struct {
	wallClock
	outvote bool // they are enough to overrule this machine
}

func (g *Gossip) noteClocks(newest wallClock) {
	heard := neighbourClocks{wallClock: newest}
	if negated, ok := g.agreedClock(func(c wallClock) time.Duration { return -c.most }); ok {
		heard = neighbourClocks{wallClock{min(g.floor, -negated), max(g.floor, -negated), true}, true}
	}
	g.clocksMu.Lock()
	defer g.clocksMu.Unlock()
	g.clocks = heard
}

// Today returns the time of day. It does not wait for other work of the Gossip.
func (g *Gossip) Today(now clock.Instant) Today {
	g.clocksMu.Lock()
	heard := g.clocks
	g.clocksMu.Unlock()
	own := record.Time(now.Wall)
	least, most := record.Time((heard.least + now.Mono).Microseconds()), record.Time((heard.most + now.Mono).Microseconds())
	switch slack := record.Time(dateSlack.Microseconds()); {
	case !heard.known:
		return Unconfirmed(now)
	case least-slack <= own && own <= most+slack:
		return Today{own, own, true}
	case heard.outvote:
		return Today{least, most, true}
	default:
		return Today{min(own, least), max(own, most), true}
	}
}
