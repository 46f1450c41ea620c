package sim

import (
	"slices"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/wire"
)

// A machine that goes back to a snapshot reads what it would read after a reboot at that time. It can tell the two apart only
// by what the lost time has left on other machines. The judge excuses a loss only if those traces are so few that a whole
// read quorum of its witnesses shows none: journal/bugs/unwitnessed-rollback.md and bare-quorum.md give the two runs.

// syncedWithin is how long a witness may take to sync a write that it need not have stored.
const syncedWithin = 12 * time.Second

// traces is where a write or a start of a node is known, beside its own machine.
type traces struct {
	// witnesses are the node's at the time, and reset the roster that had last reset them.
	witnesses []*Node
	reset     uint64
	// holders has those of them that know of it, and since when.
	holders map[*Node]time.Duration
	// heard also keeps those that may or may not have stored it, since their disks were failing.
	heard map[*Node]time.Duration
	// promised says that a quorum had to sync it, and forgotten that one has since lost it with its disk, or lied.
	promised, forgotten bool
}

func (n *Node) resetIn(r *roster.Roster) uint64 {
	if m, ok := r.ByKey(n.identity()); ok {
		return m.WitnessReset
	}
	return 0
}

func (p *process) witnesses() (nodes []*Node) {
	own, _ := p.Witness.Pledges()
	for _, id := range own.Witnesses {
		if int(id) < len(p.node.world.Nodes) {
			nodes = append(nodes, p.peer(id))
		}
	}
	return nodes
}

// look adds the witnesses that know of it now. A reset leaves only the new ones to ask.
func (t *traces) look(p *process, knows func(witness *process) bool) {
	if reset := p.node.resetIn(p.chain.Current()); t.holders == nil || reset != t.reset {
		t.witnesses, t.reset, t.promised = p.witnesses(), reset, false
	}
	if t.holders == nil {
		t.holders, t.heard = map[*Node]time.Duration{}, map[*Node]time.Duration{}
	}
	for _, other := range t.witnesses {
		if other == p.node || other == p.node.original { // a merged fork can give the node a witness's ID, and it may be in a Tick
			continue
		}
		if _, known := t.holders[other]; !known && other.process != nil && knows(other.process) {
			t.holders[other], t.heard[other] = other.world.now, other.world.now
		} else if twin := other.twin; !known && twin != nil && twin.process != nil && knows(twin.process) {
			t.forgotten = true // the clone of a witness has a snapshot of its disk
		}
	}
}

// trace looks for the traces of a write that the process has acknowledged, or found on its disk.
func (p *process) trace(write *Write) {
	write.traces.look(p, func(witness *process) bool {
		id, known := p.node.idIn(witness.chain.Current())
		_, incarnation, seq := witness.Witness.Heard(id)
		made := write.Token.Incarnation % (1 << 32)
		return known && (incarnation > made || incarnation == made && seq >= write.Token.Seq)
	})
}

// traceAll looks for the traces of all that a node's process has done.
func (p *process) traceAll() {
	n := p.node
	if p.Member == nil || n.original != nil || !p.answered || n.world.Unjudged {
		return
	}
	for _, write := range n.disk.writes {
		if write.acked != never {
			p.trace(write)
		}
	}
	n.start.look(p, func(witness *process) bool {
		id, known := n.idIn(witness.chain.Current())
		claimed, _, _ := witness.Witness.Heard(id)
		return known && claimed >= n.incarnation
	})
}

// settleTraces holds every witness to all writes so far. No fault may have struck yet, and syncedWithin must have passed.
func (w *World) settleTraces() {
	for _, n := range w.Nodes {
		for _, write := range n.writes {
			t := &write.traces
			*t = traces{witnesses: n.process.witnesses(), holders: map[*Node]time.Duration{}, heard: map[*Node]time.Duration{}, promised: len(w.Nodes) > 1}
			for _, witness := range t.witnesses {
				t.holders[witness], t.heard[witness] = w.now, w.now
			}
		}
	}
}

// loss is why a witness may no longer know something.
type loss int

const (
	powerLost  loss = iota // it keeps what it had to sync
	diskFailed             // it may never have stored it, and then sent no receipt
	diskReplaced
)

// forget takes away what a witness has learnt since a time.
func (w *World) forget(witness *Node, since time.Duration, cause loss) {
	drop := func(t *traces) {
		if at, holds := t.heard[witness]; holds && at >= since && (cause != powerLost || !t.promised) {
			delete(t.holders, witness)
			t.forgotten = t.forgotten || cause == diskReplaced
		}
	}
	for _, n := range w.Nodes {
		drop(&n.start)
		for _, write := range n.writes {
			drop(&write.traces)
		}
	}
}

// hidden reports whether the process can have passed its check without meeting any of these traces.
func (t *traces) hidden(p *process) bool {
	asked, promised := t.witnesses, t.promised && !t.forgotten
	if p.node.resetIn(p.chain.Current()) != t.reset {
		asked, promised = p.witnesses(), false
	}
	blank := 0
	for _, witness := range asked {
		if _, holds := t.holders[witness]; !holds || witness.removed {
			blank++
		}
	}
	return p.secluded() || !promised && blank >= min(pledge.ReadQuorum(len(asked)), len(asked))
}

// secluded reports whether the process takes itself for the only member, and no other has reached it.
// journal/bugs/founder-once-alone.md gives the two runs.
func (p *process) secluded() bool { return len(p.chain.Current().Members) == 1 && !p.reached }

// orphans reports whether a process that has just passed its first check by others did so without the witnesses that knew its past
// settings: they were reset since the last pledge on its disk, or most were removed.
func (p *process) orphans() bool {
	n, r := p.node, p.chain.Current()
	mostlyRemoved := func(held *pledge.Pledge) bool {
		if held == nil {
			return false
		}
		left := slices.DeleteFunc(slices.Clone(held.Witnesses), func(id wire.NodeID) bool { _, stays := r.ByID(id); return !stays })
		return 2*len(left) < len(held.Witnesses)
	}
	own, pending := p.Witness.Pledges()
	reset := n.resetIn(r)
	return reset > 0 && p.foundPledges[0].Number <= pledge.First(reset) || slices.ContainsFunc(append(p.foundPledges[:], own, pending), mostlyRemoved)
}
