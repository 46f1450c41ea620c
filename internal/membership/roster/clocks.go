package roster

import (
	"net"
	"slices"

	"tidewater/internal/base/wire"
)

// Clock numbers a clock that some members' nodes share.
type Clock int

// OwnClock is that of the machine which asks.
const OwnClock Clock = 0

// Clocks returns, by NodeID, the clock of each member's node. Nodes share one if their addresses have the same host, and so do all
// that have no address. If that leaves none but self's, the addresses tell nothing, and each node has its own.
func (r *Roster) Clocks(self wire.MachineID) []Clock {
	own, _ := r.Machine(self)
	clocks, byHost := make([]Clock, r.Slots()), map[string]Clock{r.hostOf(own.Addr()): OwnClock}
	for i := range r.Members {
		host := r.hostOf(r.Members[i].Addr())
		if _, known := byHost[host]; !known {
			byHost[host] = Clock(len(byHost))
		}
		clocks[r.Members[i].ID] = byHost[host]
	}
	for i := 0; len(byHost) == 1 && i < len(r.Members); i++ {
		if id := r.Members[i].ID; id.FirstMachine() != self {
			clocks[id] = Clock(i + 1)
		}
	}
	return clocks
}

// Apart reports whether two machines' addresses have different hosts.
func (r *Roster) Apart(a, b wire.MachineID) bool {
	first, _ := r.Machine(a)
	second, _ := r.Machine(b)
	return r.hostOf(first.Addr()) != r.hostOf(second.Addr())
}

// Beside reports whether all of a member's machines have self's host. Self is not beside itself, nor is anyone beside a machine with no address.
func (r *Roster) Beside(self wire.MachineID, m *Member) bool {
	own, _ := r.Machine(self)
	return r.hostOf(own.Addr()) != "" && m.ID.FirstMachine() != self && !slices.ContainsFunc(m.Machines, func(its Machine) bool { return r.Apart(self, its.ID) })
}

// hostOf names the machine at an address. A hosted mirror is on that of its host. All that have no address may be on one, whose name is "".
func (r *Roster) hostOf(addr string) string {
	if member, hosted := r.hostIn(addr); hosted {
		addr = member.Addr()
	}
	if IsNoAddr(addr) {
		return ""
	}
	host, _, _ := net.SplitHostPort(addr)
	return host
}
