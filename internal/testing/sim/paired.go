package sim

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/register"
	"tidewater/internal/search/planner"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// Either machine of a paired archive takes writes. The model does not follow which disk has which entry of a register. It
// requires that a machine which answers has each that was acknowledged, and that no read goes back, whatever the faults.

// machineOf returns the node, or now and then a process of its mirror.
func (c *clients) machineOf(n *Node) *Node {
	if m := n.Mirror; !c.Unpaired && m != nil && c.eitherMachine && c.chance(0.4) {
		if m.twin != nil && m.twin.Running() && c.chance(0.5) {
			return m.twin
		}
		return m
	}
	return n
}

// noteEntry is noteStoring for a write that was proposed to a register.
func (r *request) noteEntry(archive *Node, token planner.Token) {
	if r.State() != core.AwaitingRegister {
		return
	}
	write, now := r.write, archive.world.now
	write.Node, write.Token, write.began, write.traces.madeAt, write.registered, write.witnessed = archive, token, now, now, true, true
	write.reset = archive.resetIn(r.process.chain.Current())
	archive.add(write)
	archive.writes = append(archive.writes, write)
}

// has reports whether the node's disk holds a write. Of an entry, only a running node can say that it does not; see auditEntries.
func (n *Node) has(write *Write) bool {
	if write.registered {
		return n.process == nil || n.process.Holds(write.Token.Incarnation, write.Token.Seq)
	}
	return slices.Contains(n.disk.writes, write)
}

// bothWentBack reports whether the node and its mirror have had old disks at once. A clone of the node starts from one.
func (n *Node) bothWentBack() bool {
	return n.lostBoth || n.doubled && slices.ContainsFunc(n.mirrors, func(m *Node) bool { return m.restored })
}

// lostWithWitnesses reports whether an entry that the node lacks never reached its mirror, which runs, and a steward has
// since reset the witnesses that held it.
func (n *Node) lostWithWitnesses(write *Write) bool {
	return write.registered && n.lacks(write) && n.Mirror.Running() && n.Mirror.process.mirror.Store() != nil &&
		n.Mirror.process.logEnd() < write.Token.Seq && n.process.awayAtReset() && write.reset != n.resetIn(n.process.chain.Current())
}

// pairLevel reports whether a node is not paired, or leads a mirror that has every entry.
func (p *process) pairLevel() bool {
	s := p.Register.Status()
	return !p.Witness.Status().Paired || s.State == register.Leading && s.InStep && s.Mirrored == p.Store.Seq()
}

func (p *process) register() *register.Machine {
	switch {
	case p.Member != nil:
		return p.Register
	case p.mirror != nil:
		return p.mirror.Register()
	}
	return nil
}

func (p *process) logRegister() {
	if r := p.register(); r != nil && p.node.world.Log != nil && r.Status().Stance != p.stance {
		p.stance = r.Status().Stance
		p.node.world.logf("%s: %+v", p.node.Archive, p.stance)
	}
}

func witnessing(kind wire.Kind) bool { return kind == wire.Witness || kind == wire.Register }

// kindOf returns that of a message of the register's, which comes first, or zero for any other.
func kindOf(kind wire.Kind, body []byte) register.Kind {
	if f := wire.NewFields(body); kind == wire.Register && f.Next() {
		return register.Kind(f.Uint())
	}
	return 0
}

// mirrorVouches reports whether a member's mirror has taken over, and has beaten in the place of its node since that stopped.
func mirrorVouches(e *view.Entry, now clock.Instant, stopped time.Duration) bool {
	return e.Manifest != nil && e.Manifest.Machine != 0 && now.Age(e.Vouched) < min(stopped, manifest.Lease/2)
}
