package sim

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
)

// leastWitnesses is the figure that the manual names.
const leastWitnesses = 3

// pledging is what the judge has seen of a process's own pledges.
type pledging struct {
	own, pending *pledge.Pledge
	// others counts the other voters as the process proposed the pending pledge. It is zero for one that it only found.
	others int
}

// auditWitnesses checks each pledge that the process commits: it gives up no witness for a set below the least size.
func (p *process) auditWitnesses() {
	own, pending := p.Witness.Pledges()
	was, r := p.pledging, p.chain.Current()
	if own != nil && own == was.pending {
		givesUp := slices.ContainsFunc(was.own.Witnesses, func(id wire.NodeID) bool { return !slices.Contains(own.Witnesses, id) })
		if givesUp && len(own.Witnesses) < min(leastWitnesses, was.others) {
			p.node.world.violate("%s went from the witnesses %v to %v beside %d other voters", p.node.Archive, was.own.Witnesses, own.Witnesses, was.others)
		}
	}
	if own == was.own && pending == was.pending {
		return
	}
	p.pledging = pledging{own: own, pending: pending}
	if id, member := p.node.idIn(r); member && p.Witness.Status().Answers && own == was.own {
		if p.pledging.others = r.Voters(); !r.Excused(id) {
			p.pledging.others--
		}
	}
}
