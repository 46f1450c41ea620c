package witness

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// membership is the roster that the node goes by, and its own entry there. The chain may be ahead of it, until a Tick follows.
type membership struct {
	id     wire.NodeID
	roster *roster.Roster
}

func (ms *membership) follow(r *roster.Roster) { ms.roster = r }

func (ms *membership) members() *roster.Roster { return ms.roster }

// self returns the node's entry in the roster, which is empty once it is removed.
func (ms *membership) self() *roster.Member {
	if m, ok := ms.roster.ByID(ms.id); ok {
		return m
	}
	return &roster.Member{}
}

// origin returns the number of the roster from which the node's chain of pledges starts.
func (ms *membership) origin() uint64 { return max(ms.self().Admitted, ms.self().WitnessReset) }

func (ms *membership) removedMembers() int { return ms.roster.Slots() - len(ms.roster.Members) }
