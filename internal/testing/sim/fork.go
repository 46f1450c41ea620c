package sim

import (
	"cmp"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

// Fork has two stewards sign from the same roster, each unaware of the other. Later steps follow both.
func (w *World) Fork(first, second func()) {
	a := w.alliance
	base, seed := a.Roster, a.Seed
	first()
	side := a.Roster
	a.Roster, a.Seed, w.forked = base, seed, true
	second()
	a.Merge(side)
}

// SetStewards has a steward sign a change of stewards on an earlier roster, which drops the steps since. It tells no node.
func (w *World) SetStewards(trusted *roster.Roster) {
	a := w.alliance
	a.Roster, w.forked = trusted, w.forked || trusted.Slots() < a.Roster.Slots() // IDs will be given again
	a.Step(roster.Step{Action: roster.SetStewards, Stewards: trusted.Stewards})
	for _, n := range w.Nodes {
		_, member := a.Roster.ByKey(n.identity())
		n.removed = !member
	}
}

// Readmit has the steward admit n, whose admission was dropped, by the card that it first sent.
func (w *World) Readmit(n, via *Node) {
	w.alliance.Step(roster.Step{Action: roster.Admit, Archive: n.Archive, Key: n.identity(), Addr: "readmitted:1"})
	n.removed = false
	w.Submit(via)
}

// fork lets two stewards change the roster on the two sides of a partition.
func (f *faults) fork(n *Node) {
	members := f.members()
	if n.removed || len(f.Nodes) >= maxMembers+4 || len(members) < 3 {
		return
	}
	side, known := append(f.some(0.4), n), len(f.Nodes)
	rest := f.outside(side)
	step := func(among *[]*Node) func() {
		return func() {
			via := pick(f.World, *among)
			via = cmp.Or(via.of, via) // a mirror takes no step from a steward
			switch subject := pick(f.World, members); {
			case f.chance(0.7 - f.offices/2):
				*among = append(*among, f.Admit(via))
			case subject.removed:
			case f.offices > 0 && f.chance(0.5):
				f.Remark(subject, via)
			case f.chance(0.5) && subject != via:
				f.Remove(subject, via)
			default:
				f.Reset(subject, via)
			}
		}
	}
	if len(rest) == 0 {
		return
	}
	f.Fork(step(&side), step(&rest))
	f.Cut(side, rest)
	f.Cut(rest, side)
	for _, n := range f.Nodes[known:] {
		n.Start()
	}
	f.after(f.upTo(time.Minute), nil, f.Heal)
}

// Node.ID is a node's place in World.Nodes, and a mirror has its node's. Until a fork it is also the member's ID in every roster.

// machineID returns the machine's ID by Node.ID.
func (n *Node) machineID() wire.MachineID {
	if n.of != nil {
		return n.ID.Machine(1)
	}
	return n.ID.FirstMachine()
}

// machineIn returns the ID in r of a node or a mirror.
func (n *Node) machineIn(r *roster.Roster) (wire.MachineID, bool) {
	if n.of != nil {
		return r.MachineOf(n.public())
	}
	id, ok := n.idIn(r)
	return id.FirstMachine(), ok
}

// idIn returns the ID in r of a node's member.
func (n *Node) idIn(r *roster.Roster) (wire.NodeID, bool) {
	if !n.world.forked {
		_, ok := r.ByID(n.ID)
		return n.ID, ok
	}
	m, ok := r.ByKey(rostertest.Public(n.world.alliance.Keys[n.ID]))
	if !ok {
		return 0, false
	}
	return m.ID, true
}

// machineAt returns the node or mirror that has an ID in the process's roster.
func (p *process) machineAt(id wire.MachineID) *Node {
	if id.IsFirst() {
		return p.peer(id.Member())
	}
	return p.peer(id.Member()).mirrorIn(p.chain.Current())
}

// peer returns the node that has an ID in the process's roster.
func (p *process) peer(id wire.NodeID) *Node {
	w := p.node.world
	if m, ok := p.chain.Current().ByID(id); ok && w.forked {
		for _, n := range w.Nodes {
			if n.Archive == m.Archive {
				return n
			}
		}
	}
	return w.Nodes[id]
}
