package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
)

// This file chooses the neighbours. The members are arranged in ringCount rings, each ordered by a different hash of
// their keys. A node chooses its nearest live successor on each ring, and accepts whoever chooses it. Any one ring
// connects all live members, and together they form a random graph in which 1,000 nodes are about four hops apart.
const (
	ringCount = 3
	// maxLinks bounds a node's links. It accepts a link that another member chose only while it has fewer than
	// maxGuests, which leaves room for its own choices.
	maxLinks  = 24
	maxGuests = maxLinks - 2*ringCount
	// silence is how long a neighbour may say nothing before another is chosen.
	silence = 4 * time.Second
	// linger is how long the link to a silent one is kept, as it may only be slow.
	linger = manifest.Lease
	// maxSearch is the most members that a ring with no live successor pings in a round.
	maxSearch = 8
)

// ring is one order of the other members, starting after this node.
type ring struct {
	successors []wire.MachineID
	nearest    []wire.MachineID // the first of those, as the hash orders them; see prefer
	cursor     int              // where ping has got to among the successors that were passed over
	search     int              // how many to ping in the next round, if none is alive
}

func newRing(r *roster.Roster, self wire.NodeID, seed int) ring {
	me, ok := r.ByID(self)
	if !ok {
		return ring{}
	}
	start := xxh3.HashSeed(me.Key, uint64(seed))
	distance := make([]uint64, r.Slots())
	successors := make([]wire.MachineID, 0, len(r.Members))
	for _, m := range r.Members {
		if m.ID != self {
			distance[m.ID] = xxh3.HashSeed(m.Key, uint64(seed)) - start
			successors = append(successors, m.ID.FirstMachine())
		}
	}
	slices.SortFunc(successors, func(a, b wire.MachineID) int { return cmp.Compare(distance[a], distance[b]) })
	return ring{successors: successors, nearest: slices.Clone(successors[:min(choices, len(successors))])}
}

func (g *Gossip) alive(id wire.MachineID) bool {
	return g.peer(id).aliveUntil > g.now.Mono && g.cfg.Net.Path(id).State != wire.Down
}

// markAlive records an answer to something that we sent lag ago.
func (g *Gossip) markAlive(id wire.MachineID, lag time.Duration) {
	g.peer(id).aliveUntil = g.now.Mono + silence + min(lag, linger)
}

// choose links to a different live successor on each ring, and drops the links that neither end has chosen or that have
// been silent for linger. With ping, it also pings the nearer successors that it passed over.
func (g *Gossip) choose(ping bool) {
	chosen, rings := g.chooseOwnNode(make([]wire.MachineID, 0, ringCount), ping)
	if l := g.link(g.cfg.Self.FirstMachine()); l != nil && g.weak(l) { // a second machine spares such a node
		rings = ringCount
	}
	for i := range rings {
		r := &g.rings[i]
		if ping {
			g.prefer(r)
		}
		passed := r.successors
		if at := slices.IndexFunc(passed, func(id wire.MachineID) bool { return g.alive(id) && !slices.Contains(chosen, id) }); at >= 0 {
			chosen, passed = append(chosen, passed[at]), passed[:at]
		}
		if ping {
			g.ping(r, passed)
		}
	}
	for i := len(g.links) - 1; i >= 0; i-- {
		l := g.links[i]
		if g.alive(l.id) {
			l.chosen = slices.Contains(chosen, l.id)
		}
		switch {
		case g.now.Mono-l.heardAt > linger:
			g.drop(l)
		case !l.chosen && !l.invited:
			g.flush(l) // a last frame, so that the neighbour drops the link too
			g.drop(l)
		}
	}
	for _, id := range chosen {
		if g.link(id) == nil {
			if l := g.open(id, maxLinks); l != nil {
				l.chosen = true
			}
		}
	}
}

// ping tests whether the members that a ring passed over are alive. It pings the nearest every time, which rejoins the
// ring when a partition heals, and the others in turn. A ping is a header with a timestamp, and a pong returns that timestamp.
func (g *Gossip) ping(r *ring, passed []wire.MachineID) {
	others := 1
	if len(passed) == len(r.successors) {
		others, r.search = r.search, min(2*r.search+1, maxSearch)
	} else {
		r.search = 1
	}
	g.out = (&header{timestamp: g.now.Mono}).append(g.out[:0], msgPing)
	for i := range min(1+others, len(passed)) {
		id := passed[0]
		if i > 0 {
			r.cursor = r.cursor%(len(passed)-1) + 1
			id = passed[r.cursor]
		}
		if g.link(id) == nil { // a link's own frames show whether it is alive
			g.send(id, wire.ForGossip)
		}
	}
}

func (g *Gossip) receivePing(from wire.MachineID, r *wire.Reader) {
	if h, ok := readHeader(r); ok && len(g.links) < maxGuests {
		g.out = (&header{timestamp: h.timestamp, date: sinceEpoch(g.now.Wall)}).append(g.out[:0], msgPong)
		g.send(from, wire.ForGossip)
	}
}

func (g *Gossip) receivePong(from wire.MachineID, r *wire.Reader) {
	if h, ok := readHeader(r); ok && h.timestamp <= g.now.Mono {
		g.readClock(from, h.date, h.timestamp)
		g.markAlive(from, g.now.Mono-h.timestamp)
		g.choose(false)
	}
}
