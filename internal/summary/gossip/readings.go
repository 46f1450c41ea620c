package gossip

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// wantedClocks is how many other machines' clocks a node reads, so that two outvote a third. If its neighbours have fewer, it pings other members.
const wantedClocks = 3

// reading bounds what a member's wall clock read when our monotonic one read zero, as a time since 1970.
type reading struct {
	of          wire.NodeID
	least, most time.Duration
	at          time.Duration
}

// readings has the last date that each member's node has sent, in a frame or a pong, for linger.
type readings struct {
	list     []reading
	clockOf  []roster.Clock // by NodeID
	pingedAt time.Duration
	cursor   int // where pingForClocks has got to
}

func (rs *readings) put(r reading) {
	if at := slices.IndexFunc(rs.list, func(old reading) bool { return old.of == r.of }); at >= 0 {
		rs.list[at] = r
	} else {
		rs.list = append(rs.list, r)
	}
}

// says is the bounds of some clocks. Each list is in rising order.
type says struct{ least, most []time.Duration }

func (s *says) set(list []reading, counts func(i int) bool) {
	s.least, s.most = s.least[:0], s.most[:0]
	for i, r := range list {
		if counts(i) {
			s.least, s.most = append(s.least, r.least), append(s.most, r.most)
		}
	}
	slices.Sort(s.least)
	slices.Sort(s.most)
}

// agreed returns a time that half of the clocks, and at least two, have reached, and one that as many have not passed.
func (s *says) agreed() (reached, notPassed time.Duration, ok bool) {
	n := len(s.least)
	enough := max((n+1)/2, 2)
	if n < enough {
		return 0, 0, false
	}
	return s.least[n-enough], s.most[enough-1], true
}

// speaksForMachine reports whether a reading is the first of another machine's clock.
func (rs *readings) speaksForMachine(i int) bool {
	c := rs.clockOf[rs.list[i].of]
	return c != roster.OwnClock && !slices.ContainsFunc(rs.list[:i], func(r reading) bool { return rs.clockOf[r.of] == c })
}

// pingForClocks makes up for the clocks that the neighbours lack. It prefers the members that answered before.
func (g *Gossip) pingForClocks() {
	rs, now := &g.readings, g.now.Mono
	covered := append(make([]roster.Clock, 0, 1+wantedClocks), roster.OwnClock)
	covers := func(id wire.NodeID) bool {
		if len(covered) > wantedClocks || slices.Contains(covered, rs.clockOf[id]) {
			return false
		}
		covered = append(covered, rs.clockOf[id])
		return true
	}
	ping := func(id wire.NodeID) {
		if g.link(id.FirstMachine()) == nil && covers(id) {
			g.out = (&header{timestamp: now}).append(g.out[:0], msgPing)
			g.send(id.FirstMachine(), wire.ForGossip)
		}
	}
	for _, l := range g.links {
		if l.id.IsFirst() && !l.silent(now) {
			covers(l.id.Member())
		}
	}
	for _, r := range rs.list {
		if r.at >= rs.pingedAt {
			ping(r.of)
		}
	}
	for i := 0; i < len(rs.clockOf) && len(covered) <= wantedClocks; i++ {
		rs.cursor++
		ping(wire.NodeID((int(g.cfg.Self) + rs.cursor) % len(rs.clockOf)))
	}
	rs.pingedAt = now
}
