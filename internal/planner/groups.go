package planner

import (
	"tidewater/internal/manifest"
	"tidewater/internal/roster"
	"tidewater/internal/wire"
)

// groups is a roster's members by keeper group.
type groups struct {
	roster  *roster.Roster
	ids     []wire.NodeID   // every member
	members [][]wire.NodeID // by group
}

func (p *Planner) groupsOf(r *roster.Roster) *groups {
	if g := p.groups.Load(); g != nil && g.roster == r {
		return g
	}
	g := &groups{roster: r, members: make([][]wire.NodeID, manifest.Groups(r))}
	for _, m := range r.Members {
		n := manifest.Group(m.ID, len(g.members))
		g.ids, g.members[n] = append(g.ids, m.ID), append(g.members[n], m.ID)
	}
	p.groups.Store(g)
	return g
}
