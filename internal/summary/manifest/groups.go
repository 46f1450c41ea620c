package manifest

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/entry"
)

// minGroup is the fewest keepers that a group has on average, if there are several.
const minGroup = 7

// Groups returns the number of keeper groups: a power of two near four times the square root
// of the roster's size. When it doubles, each keeper needs half of what it had.
func Groups(r *roster.Roster) int {
	groups, members := 1, len(r.Members)
	for groups*groups <= 8*members && 2*groups*minGroup <= members {
		groups *= 2
	}
	return groups
}

// GroupMembers returns the members of each group. Removals can leave one empty.
func GroupMembers(r *roster.Roster) [][]wire.NodeID {
	members := make([][]wire.NodeID, Groups(r))
	for i := range r.Members {
		id := r.Members[i].ID
		members[Group(id, len(members))] = append(members[Group(id, len(members))], id)
	}
	return members
}

// Group returns the group of keepers that a member is in.
func Group(id wire.NodeID, groups int) int { return dealt(id) % groups }

// dealt numbers each run of 128 members evenly, but from another starting point, so
// that members dealt to machines in turn do not put a group on one machine.
func dealt(id wire.NodeID) int { return int(id) + int(uint32(id/128)*0x9e3779b1>>22) }

// SliceGroup returns the group that keeps one slice of an owner's keys. Every owner's slices start at a multiple
// of their number, so all that is kept about one key is in one group of every 32, and the others need no probe.
func SliceGroup(owner wire.NodeID, slice, groups int) int {
	return (entry.Slices*dealt(owner) + slice) % groups
}

// GroupsOfKey returns how many of the groups keep all there is about one key.
func GroupsOfKey(groups int) int { return max(groups/entry.Slices, 1) }

// KeepsAny reports whether a group keeps any slice of an owner's keys.
func KeepsAny(group, groups int, owner wire.NodeID) bool {
	return SliceGroup(owner, group%entry.Slices, groups) == group
}

// Keepers returns the group that can prove what m's layers have of one of p's keys.
func (p *Pruner) Keepers(m *Manifest, key, groups int) int {
	return SliceGroup(m.owner, p.keys[key].Slice(), groups)
}
