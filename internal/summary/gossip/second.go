package gossip

import (
	"slices"

	"tidewater/internal/base/wire"
)

// A member's second machine needs the view in order to plan, and spreads the member's news while it leads. It is on no
// ring, so nobody chooses it, and it keeps no layers. It chooses its own node, from which it takes all news,
// and one successor in case that node is cut off. While the node is silent it chooses as a node does.

func (g *Gossip) second() bool { return g.cfg.Ordinal != 0 }

// Rest says whether a second machine can do without the view. It then chooses no neighbour, from its next slow round.
func (g *Gossip) Rest(can bool) { g.rests.Store(can) }

// partner reports whether a neighbour is another machine of this member.
func (g *Gossip) partner(l *link) bool { return l.id.Member() == g.cfg.Self }

func (g *Gossip) peer(id wire.MachineID) *peer {
	if id.IsFirst() {
		return &g.peers[id.Member()]
	}
	if g.seconds[id] == nil {
		g.seconds[id] = new(peer)
	}
	return g.seconds[id]
}

// chooseOwnNode appends a second machine's node, if that is alive, and returns on how many rings a successor is wanted.
func (g *Gossip) chooseOwnNode(chosen []wire.MachineID, ping bool) (_ []wire.MachineID, rings int) {
	switch own := g.cfg.Self.FirstMachine(); {
	case !g.second() || !g.member(g.cfg.Self):
	case g.rests.Load():
		return chosen, 0
	case g.alive(own):
		return append(chosen, own), 1
	case ping:
		g.ping(new(ring), []wire.MachineID{own})
	}
	return chosen, ringCount
}

// hopsThrough returns the hops by which a neighbour competes to be the parent of an item's origin.
func (g *Gossip) hopsThrough(l *link, it *item) uint8 {
	switch {
	case g.second() && g.partner(l):
		return 0
	case !l.id.IsFirst() && l.id.Member() != it.origin:
		return maxHops
	}
	return it.hops
}

// HeardPartner reports whether this machine has every version that its member's other machine listed.
func (g *Gossip) HeardPartner() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.links, func(l *link) bool { return g.partner(l) && l.listed && l.lacking.empty() })
}
