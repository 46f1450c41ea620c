package gossip

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/record"
)

// Today bounds the time of day, if at most one machine's clock is wrong, however many members share it.
type Today struct {
	// Earliest is a time that this machine's clock has reached, and half of the others.
	Earliest record.Time
	// Latest is before this machine's time only if all of the others are, and they are two or more.
	Latest record.Time
	// Steady is what this machine's clock would read if it had not been set since the start. It is zero once another has been heard.
	Steady record.Time
	// Confirmed is false until another machine has been heard. Both bounds are then this one's time.
	Confirmed bool
	// Elsewhere says that a machine at another host has been heard. Where all members have one host, they confirm each other's time without that.
	Elsewhere bool
}

// Unconfirmed returns what a machine's own clock says.
func Unconfirmed(now clock.Instant) Today {
	return Today{Earliest: record.Time(now.Wall), Latest: record.Time(now.Wall)}
}

// otherClocks is what other machines last said, as in a reading. It outlasts their links, since it goes by the monotonic clock.
type otherClocks struct {
	count     int
	elsewhere bool
	// Half of them have reached byHalf. Half and two, or the only one, may have reached byTwo. None has passed highest.
	byHalf, byTwo, highest time.Duration
}

func (g *Gossip) noteClocks(machines *says) {
	g.clocksMu.Lock()
	defer g.clocksMu.Unlock()
	if g.startedAt == 0 {
		g.startedAt = sinceEpoch(g.now.Wall) - g.now.Mono
	}
	if n := len(machines.least); n > 0 {
		self := g.cfg.Self.Machine(g.cfg.Ordinal)
		elsewhere := slices.ContainsFunc(g.readings.list, func(r reading) bool { return g.roster.Apart(self, r.of.FirstMachine()) && g.member(r.of) })
		g.clocks = otherClocks{n, elsewhere, machines.least[n/2], machines.most[max(min(n/2, n-2), 0)], machines.most[n-1]}
	}
}

// Today returns the time of day. It does not wait for other work of the Gossip.
func (g *Gossip) Today(now clock.Instant) Today {
	g.clocksMu.Lock()
	others, startedAt := g.clocks, g.startedAt
	g.clocksMu.Unlock()
	at := func(reading time.Duration) record.Time { return record.Time((reading + now.Mono).Microseconds()) }
	today := Unconfirmed(now)
	if today.Confirmed = others.count > 0; !today.Confirmed {
		today.Steady = at(startedAt)
		return today
	}
	today.Elsewhere = others.elsewhere
	today.Earliest, today.Latest = min(today.Earliest, at(others.byHalf)), max(today.Latest, at(others.byTwo-dateSlack))
	if others.count > 1 {
		today.Latest = min(today.Latest, at(others.highest+dateSlack))
	}
	return today
}
