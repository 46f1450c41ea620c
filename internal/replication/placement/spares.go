package placement

import (
	"cmp"
	"net"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// Spares returns members that could join some of an owner's witnesses, by the roster alone. Those come first whose machines
// have fewest of the owner and those witnesses.
func Spares(r *roster.Roster, owner wire.NodeID, kept []wire.NodeID) []wire.NodeID {
	taken := map[string]int{machineOf(r, owner): 1}
	for _, id := range kept {
		taken[machineOf(r, id)]++
	}
	spares := ranked(r, owner, 0, shortlist, func(id wire.NodeID) bool { return !slices.Contains(kept, id) })
	slices.SortStableFunc(spares, func(a, b wire.NodeID) int { return cmp.Compare(taken[machineOf(r, a)], taken[machineOf(r, b)]) })
	return spares
}

// machineOf returns the host in a member's address.
func machineOf(r *roster.Roster, id wire.NodeID) (host string) {
	if m, ok := r.ByID(id); ok {
		host, _, _ = net.SplitHostPort(m.Addr())
	}
	return host
}
