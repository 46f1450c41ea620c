package sim

import (
	"slices"
	"time"

	"tidewater/internal/model/record"
)

// Once a search has shown a write, no later one that its archive answers may lack it, even before the acknowledgement.
// Outside a register, that is promised only while the archive's machines are undisturbed, or have always had their own disks.

// pairing is the processes that served an archive when a write began.
type pairing struct{ node, mirror *process }

func (n *Node) pairing() pairing {
	if n.Mirror == nil {
		return pairing{node: n.process}
	}
	return pairing{n.process, n.Mirror.process}
}

// undisturbed reports whether the write has not failed, the same processes alone still serve its archive, and their link has not broken.
func (write *Write) undisturbed() bool {
	n := write.Node
	if write.registered {
		return n.acceptedAt < write.began && n.forgaveAt < write.began
	}
	return write.durable && n.keptDisks() || write.durable && write.Err == nil && n.process != nil && write.pairing == n.pairing() && n.process.mirrorAwayAt < write.began &&
		!n.doubled && (n.Mirror == nil || n.Mirror.twin == nil)
}

// mirrorChanged notes when the node was last without its mirror.
func (p *process) mirrorChanged() {
	if p.Leader != nil && p.Leader.Status().Problem != nil {
		p.mirrorAwayAt = never
	} else if p.mirrorAwayAt == never {
		p.mirrorAwayAt = p.node.world.now
	}
}

// readForward takes the records of an id that agree with a search which began at since and ends now. It reports whether any is as new as what
// earlier searches have shown, and notes the oldest of those as shown.
func (l *ledger) readForward(id string, since, now time.Duration, fits func(*record.Record) bool) bool {
	values := l.values[id]
	from := len(values) - len(l.backTo(id, func(write *Write) bool {
		return write.acked < since || write.shownAt < since && write.undisturbed()
	}))
	if from < 0 && fits(nil) {
		return true
	}
	for _, v := range values[max(from, 0):] {
		if fits(v.record) {
			v.write.shownAt = min(v.write.shownAt, now)
			return true
		}
	}
	return false
}

// keptDisks reports whether no folder of the archive was ever replaced or copied, and its witnesses were never reset.
func (n *Node) keptDisks() bool {
	member, stays := n.world.alliance.Roster.ByArchive(n.Archive)
	return stays && member.WitnessReset == 0 && !n.restored && !n.doubled && n.acceptedAt == 0 && n.mirrorsKeptDisks()
}

func (n *Node) mirrorsKeptDisks() bool {
	return !slices.ContainsFunc(n.mirrors, func(m *Node) bool { return m.restored || m.twin != nil })
}
