package sim

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/rules"
)

// A machine that goes back to a snapshot reads what it would read after a reboot at that time. It can tell the two apart only
// by what the lost time has left on other machines. The judge excuses a loss only if those traces are so few that a whole
// read quorum of its witnesses shows none: journal/bugs/unwitnessed-rollback.md and bare-quorum.md give the two runs.
//
// Who may lack a trace follows from the quorums and from the faults that the judge has caused (outages.go). What a witness
// says that it holds can only add to the traces.

const (
	// syncedWithin is how long a witness may take to sync a write that it need not have stored.
	syncedWithin = 12 * time.Second
	// toldWithin is how long such a write may take to reach it.
	toldWithin = 2 * time.Second
)

// traces is where a write or a start of a node is known, beside its own machine.
type traces struct {
	// needed says that the node had a retired setting, under which no old witness excuses a search that misses the write.
	needed bool

	madeAt time.Duration
	// witnesses are the node's at the time, and reset the roster that had last reset them.
	witnesses []*Node
	reset     uint64
	// promised is how many of them had to sync it, whatever they say.
	promised int
	// holders has those that know of it, or must, and since when.
	holders map[*Node]time.Duration
	// old has those to which the judge has since given an earlier disk, a clone or a lying twin.
	// Of these, unaware has those that have nothing by which to notice.
	old, unaware []*Node
}

func (n *Node) resetIn(r *roster.Roster) uint64 {
	if m, ok := r.ByKey(cmp.Or(n.of, n).identity()); ok {
		return m.WitnessReset
	}
	return 0
}

func (p *process) witnesses() (nodes []*Node) {
	if p.Member == nil {
		return p.node.of.pledged
	}
	own, _ := p.Witness.Pledges()
	for _, id := range own.Witnesses {
		if int(id) < len(p.node.world.Nodes) {
			nodes = append(nodes, p.peer(id))
		}
	}
	return nodes
}

// look adds the witnesses that know of it now. Due says that all must, if they were spared. A reset leaves only the new ones to ask.
func (t *traces) look(p *process, due bool, knows func(witness *process) bool) {
	w := p.node.world
	if reset := p.node.resetIn(p.chain.Current()); t.holders == nil || reset != t.reset {
		t.witnesses, t.reset, t.promised = p.witnesses(), reset, 0
	}
	if t.holders == nil {
		t.holders = map[*Node]time.Duration{}
	}
	for _, other := range t.witnesses {
		_, known := t.holders[other]
		switch twin := other.twin; {
		case known, other == p.node, other == p.node.original: // a merged fork can give the node a witness's ID, and it may be in a Tick
		case other.process != nil && (knows(other.process) || due && w.spared(p.node, other)):
			t.holders[other] = w.now
		case twin != nil && twin.process != nil && (other.doubled || twin.deceived == p.node) && knows(twin.process):
			t.age(other, true) // only its original, or its lying twin, has it
		}
	}
}

func (t *traces) age(witness *Node, unaware bool) {
	if delete(t.holders, witness); !slices.Contains(t.old, witness) {
		t.old = append(t.old, witness)
	}
	if unaware && !slices.Contains(t.unaware, witness) {
		t.unaware = append(t.unaware, witness)
	}
}

// trace looks for the traces of a write that the process has acknowledged, or found on its disk.
func (p *process) trace(write *Write) {
	write.traces.look(p, write.witnessed || write.acked < p.node.world.now-toldWithin, write.heardBy)
}

func (write *Write) heardBy(witness *process) bool {
	id, known := write.Node.idIn(witness.chain.Current())
	_, incarnation, seq := witness.Witness.Heard(id)
	made := write.Token.Incarnation % (1 << 32)
	return known && (incarnation > made || incarnation == made && seq >= write.Token.Seq)
}

// traceStart looks for the traces of the process's start.
func (p *process) traceStart() {
	n := p.node
	n.start.look(p, true, func(witness *process) bool {
		id, known := n.idIn(witness.chain.Current())
		claimed, _, _ := witness.Witness.Heard(id)
		return known && claimed >= n.incarnation
	})
}

// promiseStart holds a read quorum of the witnesses, or all that are left, to a start that no operator has vouched for.
func (p *process) promiseStart() {
	n, t := p.node, &p.node.start
	if *t = (traces{madeAt: p.started, old: p.aged}); n.original != nil || n.world.Unjudged {
		return
	}
	if p.traceStart(); !p.vouched {
		left := slices.DeleteFunc(slices.Clone(t.witnesses), func(witness *Node) bool { return witness.removed || witness == n })
		t.promised = min(rules.ReadQuorum(len(t.witnesses)), len(left))
	}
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
	p.traceStart()
	away := func(witness *Node) bool { return !n.world.spared(n, witness) }
	if witnesses := p.witnesses(); len(witnesses) >= pledge.MinWitnesses && !slices.ContainsFunc(witnesses, away) {
		n.disk.pledgedUnder = n.resetIn(p.chain.Current())
	}
}

// settleTraces holds every witness to all writes so far. No fault may have struck yet, and syncedWithin must have passed.
func (w *World) settleTraces() {
	for _, n := range w.Nodes {
		for _, write := range n.writes {
			witnesses := n.process.witnesses()
			write.traces = traces{madeAt: write.began, witnesses: witnesses, promised: len(witnesses), holders: map[*Node]time.Duration{}}
			for _, witness := range witnesses {
				write.traces.holders[witness] = w.now
			}
		}
	}
}

// eachTraces calls do for every write, and for each node's last start.
func (w *World) eachTraces(do func(*traces)) {
	for _, n := range w.Nodes {
		do(&n.start)
		for _, write := range n.writes {
			do(&write.traces)
		}
	}
}

// loseUnsynced takes away what a witness that has lost power need not have synced.
func (w *World) loseUnsynced(witness *Node) {
	w.eachTraces(func(t *traces) {
		if t.promised == 0 && t.holders[witness] >= w.now-syncedWithin {
			delete(t.holders, witness)
		}
	})
}

// loseUnsaved takes away what a witness's process, which is ending, learnt while its disk failed.
func (w *World) loseUnsaved(p *process) {
	w.eachTraces(func(t *traces) {
		at, holds := t.holders[p.node]
		if t.promised == 0 {
			at += syncedWithin
		}
		if holds && p.diskFailed(t.madeAt, at) {
			delete(t.holders, p.node)
		}
	})
}

// loseSince takes away all that a witness has learnt since the time of the disk that it is given.
func (w *World) loseSince(witness *Node, since time.Duration, unaware bool) {
	w.eachTraces(func(t *traces) {
		if at, holds := t.holders[witness]; !holds || at >= since {
			t.age(witness, unaware)
		}
	})
	for _, n := range w.Nodes {
		if p := n.process; p != nil && !p.answered {
			p.aged = append(p.aged, witness)
		}
	}
}

// blank counts the witnesses that may show no trace, and those of them that are old. No more can have missed it than the promise allows.
func (t *traces) blank(asked []*Node, promised int) (blank, old int) {
	missed := 0
	for _, witness := range asked {
		if _, holds := t.holders[witness]; !holds && slices.Contains(t.old, witness) {
			old++
		} else if !holds {
			missed++
		}
	}
	return old + min(missed, len(asked)-promised), old
}

// hidden reports whether the process can have passed its check without meeting any of these traces.
func (t *traces) hidden(p *process) bool {
	asked, promised := t.witnesses, t.promised
	reset := p.node.resetIn(p.chain.Current()) != t.reset
	if reset {
		asked, promised = p.witnesses(), 0
	}
	blank, old := t.blank(asked, promised)
	left := slices.DeleteFunc(slices.Clone(asked), func(witness *Node) bool { _, holds := t.holders[witness]; return holds && witness.removed })
	// A node must notice that all who had to store it were removed or reset, and may then go on only by its operator's word.
	noticed := (promised > 0 || reset) && old == 0 && !p.vouched && !p.node.disk.accepting
	return p.secluded() || !noticed && blank >= min(rules.ReadQuorum(len(asked)), len(left))
}

// secluded reports whether the process's machine went back to when it was the only member, and faults have kept the others from it.
// journal/bugs/founder-once-alone.md gives the two runs.
func (p *process) secluded() bool {
	n, w := p.node, p.node.world
	dials := func(other *Node) bool {
		return other != n && n.single(p.started) && other.untouched(p.started) && other.process.links(n) && w.uncut(other, n, p.started)
	}
	return n.rolledBack && len(p.chain.Current().Members) == 1 && !p.reached && !slices.ContainsFunc(w.Nodes, dials)
}

// orphans reports whether a process that has just passed its first check by others did so without the witnesses that knew its past
// settings: a steward has reset them since the last pledge on its disk, or has removed most.
func (p *process) orphans() bool {
	r := p.chain.Current()
	removed := func(id wire.NodeID) bool { _, stays := r.ByID(id); return !stays && int(id) < r.Slots() }
	mostlyRemoved := func(held *pledge.Pledge) bool {
		return held != nil && 2*len(slices.DeleteFunc(slices.Clone(held.Witnesses), removed)) < len(held.Witnesses)
	}
	own, pending := p.Witness.Pledges()
	return p.unpledgedSinceReset() || slices.ContainsFunc(append(p.foundPledges[:], own, pending), mostlyRemoved)
}

// unpledgedSinceReset reports whether a steward has reset the node's witnesses since the last pledge that the process found on its disk.
func (p *process) unpledgedSinceReset() bool {
	reset := p.node.resetIn(p.chain.Current())
	return reset > 0 && reset != p.node.disk.pledgedUnder && p.foundPledges[0].Number <= pledge.First(reset)
}

// awayAtReset reports whether such a reset has come before any other member had checked the process.
func (p *process) awayAtReset() bool { return (!p.answered || p.alone) && p.unpledgedSinceReset() }

// resets is what a process was doing when it heard that its witnesses were reset.
type resets struct {
	lastReset uint64
	// unleased says that the node is paired, has yet to store its register's first entry, and answers nothing for want of a lease.
	// Its mirror may then be taking writes. unleasedAtReset says that it was so at the last reset, or has not answered since one.
	unleased, unleasedAtReset bool
}

func (p *process) watchResets() {
	if p.Register == nil {
		return
	}
	status, log := p.Witness.Status(), p.Register.Status()
	if reset := p.node.resetIn(p.chain.Current()); reset != p.lastReset {
		p.lastReset, p.unleasedAtReset = reset, p.unleased || p.unleasedAtReset && !status.Answers
	}
	p.unleased = status.Paired && !log.Open && !log.Answers
}

// missedReset reports whether the process was not answering at a reset under which it has yet to pledge.
func (p *process) missedReset() bool {
	return p.awayAtReset() || p.unleasedAtReset && p.unpledgedSinceReset()
}
