package gossip

import (
	"errors"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
)

// rostersPerMessage keeps a message well under maxMessage.
const rostersPerMessage = 256

// Submit stores stewards' signed roster entries, and spreads them. A new roster takes effect in this order, so that no
// other member hears of it from this node before this node acts on it:
//
//  1. The view gets it, so the planner counts coverage against it.
//  2. The publisher gets it, so no beat vouches for a version that names an older one.
//  3. It becomes the chain's current roster, which this node names to others. A newcomer may then write.
func (g *Gossip) Submit(entries ...[]byte) error {
	g.adopting.Lock()
	defer g.adopting.Unlock()
	before := g.cfg.Chain.Current()
	err := g.cfg.Chain.Store(func(r *roster.Roster) bool {
		if g.cfg.Restarts != nil && g.cfg.Restarts(before, r) {
			g.cfg.View.Write(func(s *view.State) { s.Outdated = true })
			return false
		}
		g.mu.Lock()
		g.setRoster(r)
		g.mu.Unlock()
		g.cfg.Publisher.SetRoster(r)
		return true
	}, entries...)
	if r := g.cfg.Chain.Current(); r != before {
		g.cfg.Wake()
		g.cfg.RosterChanged(r)
	}
	return err
}

// setRoster makes room for r's members and forgets the others.
func (g *Gossip) setRoster(r *roster.Roster) {
	g.roster, g.readings.clockOf = r, r.Clocks(g.cfg.Self.Machine(g.cfg.Ordinal))
	g.beside = make([]bool, r.Slots())
	for i := range r.Members {
		g.beside[r.Members[i].ID] = r.Beside(g.cfg.Self.Machine(g.cfg.Ordinal), &r.Members[i])
	}
	g.origins = append(g.origins, make([]origin, r.Slots()-len(g.origins))...)
	g.peers = append(g.peers, make([]peer, r.Slots()-len(g.peers))...)
	g.based.grow(r.Slots())
	for _, l := range slices.Clone(g.links) {
		l.grow(r.Slots())
		l.due = 0
		if !g.member(l.id.Member()) || !g.member(g.cfg.Self) {
			g.drop(l)
		}
	}
	for i := range g.origins {
		if id := wire.NodeID(i); !g.member(id) {
			g.forgetClaims(id)
			g.origins[id] = origin{}
			g.caughtUp(id)
		}
	}
	for i := range g.rings {
		g.rings[i] = newRing(r, g.cfg.Self, i)
	}
	g.nextRound = 0
	g.cfg.View.Write(func(s *view.State) {
		s.SetRoster(r)
		for i := range r.Members {
			s.Entries[r.Members[i].ID].Beside = g.beside[r.Members[i].ID]
		}
	})
	if len(r.Members) == 1 {
		g.heard.Store(true)
	}
}

// owesRosters reports whether l's last frame named a roster that lacks some of our entries. If that roster is across a
// fork, the point of the fork is unknown and every entry must be sent, so that is done at most once a slow round.
func (g *Gossip) owesRosters(l *link) bool {
	if g.roster.Rivals(l.roster) {
		return g.now.Mono >= l.rivalAfter
	}
	return l.roster != g.roster.Version() && g.roster.Includes(l.roster)
}

// tagEntry is the field of a msgRosters that holds one entry. Parents come before their children.
const tagEntry = 1*wire.Field | wire.Blob

func (g *Gossip) sendRosters(l *link) {
	if g.roster.Rivals(l.roster) {
		l.rivalAfter = g.now.Mono + slowRound
	}
	for entries := range slices.Chunk(g.roster.Entries(max(g.roster.Shared(l.roster), 1)), rostersPerMessage) {
		g.out = append(g.out[:0], msgRosters)
		for _, entry := range entries {
			g.out = wire.AppendBlob(g.out, tagEntry, entry)
		}
		g.charge(l.id, len(g.out))
		g.send(l.id, wire.ForGossip)
	}
	l.roster = g.roster.Version() // if the entries are lost, the neighbour's next frame resets this
}

func readRosters(r *wire.Reader) (entries [][]byte) {
	f := wire.NewFields(r.Take(r.Len()))
	for f.Next() {
		if f.Tag == tagEntry {
			entries = append(entries, f.Blob())
		} else {
			f.Unknown()
		}
	}
	if errors.Is(f.Err(), wire.ErrMalformed) || len(entries) > rostersPerMessage {
		r.Fail()
	}
	if f.Err() != nil {
		return nil
	}
	return entries
}

func (g *Gossip) storeRosters(from wire.MachineID, entries [][]byte) error {
	err := g.Submit(entries...)
	if err == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.charge(from, wasteCost)
	switch {
	case errors.Is(err, roster.ErrGap):
		return nil // an earlier message was lost, or the sender took this node to be further on
	case errors.Is(err, roster.ErrFork):
		g.stats.Conflicts++
	case errors.Is(err, roster.ErrForged):
		g.stats.Forged++
	}
	return err
}
