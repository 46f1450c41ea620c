package view

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
)

// Keeper is a member that keeps its group's layers, or is not known not to.
type Keeper struct {
	ID wire.NodeID
	// Learns says that it still lacks many of them.
	Learns bool
}

// Keepers is who keeps layers, by the members' own manifests. It is immutable, and may be kept after the view is let go.
type Keepers struct {
	// ByGroup has those of each group, in order of ID. A group can have none.
	ByGroup [][]Keeper
	// Unaware has the members of release 0.5.0, which take all others for keepers.
	Unaware []wire.NodeID
}

// findKeepers returns those of a new roster, from the entries that are kept for it.
func findKeepers(r *roster.Roster, entries []Entry) *Keepers {
	groups := manifest.GroupMembers(r)
	k := &Keepers{ByGroup: make([][]Keeper, len(groups))}
	for group, members := range groups {
		for _, id := range members {
			e := &entries[id]
			if e.Keeping.Role != manifest.Spare {
				k.ByGroup[group] = append(k.ByGroup[group], Keeper{id, e.Keeping.Role == manifest.Learns})
			}
			if e.unaware {
				k.Unaware = append(k.Unaware, id)
			}
		}
	}
	return k
}

// noteKeeping takes what a member's new manifest says. That of a second machine leaves the node's role as it was.
func (s *State) noteKeeping(e *Entry, m *manifest.Manifest) {
	keeping, says := m.Keeping()
	if m.Machine != 0 {
		keeping = e.Keeping
	}
	roleWas, wasUnaware := e.Keeping.Role, e.unaware
	if e.Keeping, e.unaware = keeping, !says; keeping.Role == roleWas && e.unaware == wasUnaware {
		return
	}
	k := &Keepers{ByGroup: slices.Clone(s.Keepers.ByGroup), Unaware: slices.Clone(s.Keepers.Unaware)}
	if k.Unaware = slices.DeleteFunc(k.Unaware, func(id wire.NodeID) bool { return id == m.Owner }); e.unaware {
		k.Unaware = append(k.Unaware, m.Owner)
	}
	group := &k.ByGroup[manifest.Group(m.Owner, len(k.ByGroup))]
	*group = slices.DeleteFunc(slices.Clone(*group), func(other Keeper) bool { return other.ID == m.Owner })
	if keeping.Role != manifest.Spare {
		at, _ := slices.BinarySearchFunc(*group, m.Owner, func(other Keeper, id wire.NodeID) int { return int(other.ID) - int(id) })
		*group = slices.Insert(*group, at, Keeper{m.Owner, keeping.Role == manifest.Learns})
	}
	s.Keepers = k
}
