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

// floors are lower bounds of the time of day, as in a reading.
type floors struct {
	// besideFloor is the least of the clocks that agree, or zero. It is for the members on this machine, whose clocks stop or err with its own.
	besideFloor time.Duration
	// floor is for all others. It is also no earlier than a time that all other machines have passed.
	floor time.Duration
	// relayFloor also holds for a beat that has come through a relay. It is the second lowest clock, since the relay may lie about its own.
	// It is zero until two have been read, and such a beat is then hearsay.
	relayFloor time.Duration
}

// dates is what this node makes of other members' clocks.
type dates struct {
	readings          readings
	members, machines says   // the readings: all of them, and one for each other machine
	beside            []bool // by NodeID, as in a view.Entry
	floors
	shown floors        // by which the view has its ages
	ahead time.Duration // how much earlier than its own clock this node dates its beats

	clocksMu  sync.Mutex // guards the rest
	clocks    otherClocks
	startedAt time.Duration // a reading of this machine's own clock at its first round
}

// noteDate takes the date of a frame that echoes our session, and so was made between that echo and now.
func (g *Gossip) noteDate(l *link, h *header) { g.readClock(l.id, h.date, h.echo) }

// readClock takes the date of a message that was made between a time and now. Each member has one say, which is its node's.
func (g *Gossip) readClock(from wire.MachineID, date, after time.Duration) {
	if date != 0 && from.IsFirst() {
		g.readings.put(reading{from.Member(), date - g.now.Mono, date + time.Millisecond - after, g.now.Mono})
		g.weighClocks()
	}
}

// renewClocks is called in each slow round.
func (g *Gossip) renewClocks() {
	// Readings expire by the newest one. So a node that is cut off keeps all, and is not left with whichever came last.
	var newest time.Duration
	for _, r := range g.readings.list {
		newest = max(newest, r.at)
	}
	g.readings.list = slices.DeleteFunc(g.readings.list, func(r reading) bool { return newest-r.at > linger || !g.member(r.of) })
	if g.weighClocks(); len(g.links) > 0 && (len(g.machines.least) == 0 || g.now.Mono >= g.readings.pingedAt+silence) {
		g.pingForClocks()
	}
}

func (g *Gossip) weighClocks() {
	g.members.set(g.readings.list, func(int) bool { return true })
	g.machines.set(g.readings.list, g.readings.speaksForMachine)
	g.noteClocks(&g.machines)
	g.besideFloor, _, _ = g.members.agreed()
	g.floor = g.besideFloor
	if len(g.machines.least) > 0 { // members that share this machine's clock cannot keep it from falling behind all others
		g.floor = max(g.floor, g.machines.least[0])
	}
	if len(g.members.least) > 1 {
		g.relayFloor = g.members.least[1]
	}
	if max((g.floor-g.shown.floor).Abs(), (g.besideFloor-g.shown.besideFloor).Abs(), (g.relayFloor-g.shown.relayFloor).Abs()) >= dateSlack {
		g.shown = g.floors
		g.cfg.View.Write(g.showFloors)
	}
}

func (g *Gossip) showFloors(s *view.State) {
	s.SetFloors(g.shown.floor, g.shown.besideFloor)
	for _, m := range g.roster.Members {
		if e := &s.Entries[m.ID]; e.Manifest != nil {
			e.Vouched.Mono, e.Hearsay = g.vouchedAt(m.ID, e.Vouched.Wall, e.Vouched.Mono).Mono, g.hearsay(m.ID)
		}
	}
}

// vouchedAt returns what the view is to hold of a beat with this date, which the relays put at a time on our clock.
func (g *Gossip) vouchedAt(id wire.NodeID, date int64, relayed time.Duration) clock.Instant {
	if id == g.cfg.Self && !g.second() {
		return clock.Instant{Wall: date + g.ahead.Microseconds(), Mono: relayed}
	}
	floor := g.shown.floor
	if g.beside[id] {
		floor = g.shown.besideFloor
	}
	if floor > 0 {
		relayed = min(relayed, sinceEpoch(date)-floor)
	}
	if g.relayFloor > 0 {
		relayed = min(relayed, max(g.origins[id].firstHand, sinceEpoch(date)-g.shown.relayFloor))
	}
	return clock.Instant{Wall: date, Mono: max(relayed, -maxTime)}
}

// hearsay reports whether nothing but a relay's word and this machine's clock shows the age of a member's beat.
func (g *Gossip) hearsay(id wire.NodeID) bool {
	return g.shown.relayFloor == 0 && len(g.roster.Members) > 2 && g.origins[id].firstHand < g.origins[id].vouched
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
	if _, notPassed, ok := g.members.agreed(); ok {
		ahead = max(sinceEpoch(now.Wall)-now.Mono-notPassed, 0)
	}
	if (ahead - g.ahead).Abs() > dateSlack {
		g.ahead = ahead
	}
	now.Wall -= g.ahead.Microseconds()
	return now
}
