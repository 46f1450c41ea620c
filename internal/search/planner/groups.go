package planner

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
)

// groups is a roster's members by keeper group.
type groups struct {
	roster  *roster.Roster
	ids     []wire.NodeID   // every member
	members [][]wire.NodeID // by group
}

// groupsOf returns the groups of a roster. The result for the latest roster is cached.
func (p *Planner) groupsOf(r *roster.Roster) *groups {
	if g := p.groups.Load(); g != nil && g.roster == r {
		return g
	}
	g := &groups{roster: r, members: manifest.GroupMembers(r)}
	for _, m := range r.Members {
		g.ids = append(g.ids, m.ID)
	}
	p.groups.Store(g)
	return g
}
