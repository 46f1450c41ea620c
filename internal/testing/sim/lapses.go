package sim

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/replication/register"
)

// lapse is an entry by which an archive ended an embargo. No client sent it, but a disk that lacks it is old all the same.
type lapse struct {
	seq uint64
	at  time.Duration
}

// logEnd returns the last entry in the store of a node or a mirror, even if that is pending.
func (p *process) logEnd() uint64 {
	switch {
	case p.Member != nil:
		return p.Store.Last()
	case p.mirror != nil && p.mirror.Store() != nil:
		return p.mirror.Store().Last()
	}
	return 0
}

// noteLapse follows a step of the Lapsing task, before which the log ended at an entry.
func (p *process) noteLapse(before uint64) {
	if seq := p.logEnd(); seq > before {
		archive := cmp.Or(p.node.of, p.node.original, p.node)
		archive.lapses = append(archive.lapses, lapse{seq, archive.world.now})
	}
}

// lacksLapse reports whether the running node's data went back to before a lapse that was not given up.
func (n *Node) lacksLapse() bool {
	return n.restored && slices.ContainsFunc(n.lapses, func(l lapse) bool { return l.at >= n.acceptedAt && l.seq > n.process.logEnd() })
}

// noteClosing follows a change of a node's status.
func (p *process) noteClosing() {
	if n := p.node; n.original == nil && p.Register.Status().Closed {
		if _, seq := register.Inspect(p.Store.Mark()); len(n.closed) == 0 || n.closed[len(n.closed)-1].seq != seq {
			n.closed = append(n.closed, lapse{seq, n.world.now})
		}
	}
}

// lacksClosing reports whether the running node's data went back, with its mirror's, to before a closing that was not given up.
func (n *Node) lacksClosing() bool {
	return n.bothWentBack() && slices.ContainsFunc(n.closed, func(l lapse) bool { return l.at >= n.acceptedAt && l.seq > n.process.logEnd() })
}
