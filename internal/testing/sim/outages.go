package sim

import (
	"slices"
	"time"

	"tidewater/internal/replication/rules"
)

// The judge's own record of the faults that it has caused. It takes a witness to have missed something only if one of them
// can have kept it away.

// servesWithin is how long a witness may take to serve again after a fault: the lease of a clone's original, and then a retry.
const servesWithin = 15 * time.Second

// outages says when faults last ended. Those of one machine are in its process.
type outages struct {
	roughAt  time.Duration               // the weather was not calm, a clock was wrong, or a step of the roster was on its way
	healedAt map[direction]time.Duration // by sender and receiver
}

// noteWeather is called for each message that the process sends.
func (p *process) noteWeather() {
	n, w := p.node, p.node.world
	if w.Weather != Calm || w.choked() || n.Skew != 0 || !n.removed && n.of == nil && p.chain.Current().Number != w.alliance.Roster.Number {
		w.roughAt = w.now
	}
}

// untouched reports whether the node has been answering since a time, as its key's only process, and no fault has struck it.
func (n *Node) untouched(since time.Duration) bool {
	p := n.process
	return n.Running() && !n.removed && n.single(since) && p.answered && p.answeredAt < since && p.resumedAt < since && !p.diskHurt && !n.behind()
}

// single reports whether no twin has run with the node's key since a time.
func (n *Node) single(since time.Duration) bool {
	return n.original == nil && (n.twin == nil || n.twin.process == nil && n.twin.stoppedAt < since)
}

// behind reports whether the node's disk lacks a write, even a refused one, that its operator has not given up.
func (n *Node) behind() bool {
	return (n.restored || n.doubled) && slices.ContainsFunc(n.writes, func(write *Write) bool {
		return write.began >= n.acceptedAt && !n.has(write)
	})
}

// lacksNote reports whether the node's data went back to before ledger.notedAt.
func (n *Node) lacksNote() bool { return n.restored && n.disk.notedAt < n.notedAt }

// uncut reports whether the network has carried every message between two nodes since a time.
func (w *World) uncut(a, b *Node, since time.Duration) bool {
	return w.roughAt < since && !w.cut(a, b) && !w.cut(b, a) && max(w.healedAt[between(a, b)], w.healedAt[between(b, a)]) < since
}

// inTouch reports whether no fault has struck either node, or the network between them, since a time.
func (w *World) inTouch(a, b *Node, since time.Duration) bool {
	return a.untouched(since) && b.untouched(since) && w.uncut(a, b, since)
}

// spared reports whether nothing has lately kept a witness from serving an owner, or from keeping its own lease.
func (w *World) spared(owner, witness *Node) bool {
	since := w.now - servesWithin
	if !w.inTouch(owner, witness, since) {
		return false
	}
	own, reached := witness.process.witnesses(), 0
	for _, other := range own {
		if w.inTouch(witness, other, since) {
			reached++
		}
	}
	return reached >= rules.ReadQuorum(len(own))
}

// diskFailed reports whether the judge made a step of the process's I/O fail between two times.
func (p *process) diskFailed(from, to time.Duration) bool {
	for _, at := range p.diskFailures {
		if from <= at && at <= to {
			return true
		}
	}
	return false
}
