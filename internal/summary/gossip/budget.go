package gossip

import (
	"errors"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
)

// peerBudget limits the work that one peer can cause, counted in bytes. A peer is charged for the bytes that it sends
// and is sent, and the costs below.
var peerBudget = ratelimit.Limit{PerSecond: 8 << 20, Burst: 32 << 20}

const (
	messageCost = 2 << 10  // for each message, on top of its length
	wasteCost   = 64 << 10 // for each item or batch of rosters that fails its check
)

// unaskedBudget limits the bytes from one peer that were not asked for and brought no new version. It has room for all
// that one origin may publish, and for the beats, notices and repeats that a sound neighbour sends of each member.
func (g *Gossip) unaskedBudget() ratelimit.Limit {
	const perMember = 1 << 10
	more := perMember * int64(len(g.origins))
	return ratelimit.Limit{PerSecond: originBudget.PerSecond + more, Burst: originBudget.Burst + 16*more}
}

// admit charges a peer for a message. If the peer is over a budget, the message is to be dropped, and the peer's
// connection is left unread until it no longer is: reading and decrypting cost more than all else.
func (g *Gossip) admit(from wire.MachineID, bytes int) bool {
	p, now, cost := g.peer(from), g.now.Mono, messageCost+int64(bytes)
	wait := max(peerBudget.When(p.budget, cost), g.unaskedBudget().When(p.unasked, 0)) - now
	if wait <= 0 {
		peerBudget.Spend(&p.budget, now, cost)
	} else if g.cfg.StopReading != nil {
		g.cfg.StopReading(from, wait)
	}
	return wait <= 0
}

func (g *Gossip) chargeUnasked(from wire.MachineID, bytes int) {
	g.unaskedBudget().Borrow(&g.peer(from).unasked, g.now.Mono, int64(max(bytes, 0)))
}

// charge takes cost from a peer's budget, and reports whether enough is left for another message.
func (g *Gossip) charge(id wire.MachineID, cost int) bool {
	budget := &g.peer(id).budget
	peerBudget.Spend(budget, g.now.Mono, int64(cost))
	return peerBudget.Has(*budget, g.now.Mono, messageCost)
}

// errSpent ends the reading of a frame, and is no fault.
var errSpent = errors.New("the sender has used up its budget")

// chargeMiss charges a neighbour for an item that did not fit what is held. It returns nil or errSpent.
func (g *Gossip) chargeMiss(l *link, cost int) error {
	if g.charge(l.id, cost) {
		return nil
	}
	return errSpent
}
