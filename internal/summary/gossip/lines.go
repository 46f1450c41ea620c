package gossip

import (
	"cmp"
	"slices"

	"tidewater/internal/base/wire"
)

// A node passes on about as much news as it takes in, which is more than a thin uplink carries. So a neighbour on a thin
// or remote line is left to send its own news, for as long as others can bring the rest.

// choices is among how many of its nearest successors a node prefers those with better paths.
const choices = 8

// role is what a node wants of a neighbour, beyond the news of that one's own member.
type role uint8

const (
	ordinary   role = iota
	lastResort      // a parent only for origins that no other neighbour has
	excused         // that, and it need send no notices but its repeats
)

// ownLineIsThin is what flagThin says.
func (g *Gossip) ownLineIsThin() bool {
	return g.cfg.Net.Path(g.cfg.Self.Machine(g.cfg.Ordinal)).Thin()
}

func (g *Gossip) weak(l *link) bool { return l.thin || g.cfg.Net.Path(l.id).Remote() }

// assignRoles makes the weak neighbours a last resort if a strong one is alive, and excuses them if two are.
func (g *Gossip) assignRoles() {
	spared := ordinary
	for _, l := range g.links {
		if l.id.IsFirst() && l.listed && !l.late(g.now.Mono) && !g.weak(l) {
			spared = min(spared+1, excused)
		}
	}
	for _, l := range g.links {
		was := l.role
		if l.role = ordinary; g.weak(l) {
			l.role = spared
		}
		if was == excused && spared == ordinary { // what it has is not known
			l.listed = false
		}
	}
	g.thin = g.ownLineIsThin()
}

// prefer orders a ring's nearest successors: those with a straight path, then the relayed, and then the remote. Nobody
// passes over a live member that can be dialled on land, so the ring still connects all.
func (g *Gossip) prefer(r *ring) {
	rank := func(id wire.MachineID) int {
		switch path := g.cfg.Net.Path(id); {
		case path.Remote():
			return 2
		case path.Relayed:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(r.successors[:copy(r.successors, r.nearest)], func(a, b wire.MachineID) int { return cmp.Compare(rank(a), rank(b)) })
}
