package planner

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/view"
)

// groups is a roster's members, and its keepers by group.
type groups struct {
	*view.Keepers
	ids []wire.NodeID // every member
}

// groupsOf returns those of a view. The latest result is cached: a new roster brings new Keepers too.
func (p *Planner) groupsOf(state *view.State) *groups {
	if g := p.groups.Load(); g != nil && g.Keepers == state.Keepers {
		return g
	}
	g := &groups{Keepers: state.Keepers}
	for _, m := range state.Roster.Members {
		g.ids = append(g.ids, m.ID)
	}
	p.groups.Store(g)
	return g
}
