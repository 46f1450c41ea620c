package sim

import (
	"slices"
	"time"

	"tidewater/internal/replication/rules"
)

// The quorums bear one old folder at a time among a node and its witnesses, and six witnesses a second. Beyond that, the
// witnesses of a silent node can all vouch for what came before a write: journal/bugs/bare-quorum.md gives the two runs.

// buried reports whether that can be so for a planner, as of a time. An old witness vouches only after a merge, which takes
// a read quorum of others that have no trace of the write, and no cause to doubt themselves.
func (write *Write) buried(planner *Node, asOf time.Duration) bool {
	n, t := write.Node, &write.traces
	if t.promised == 0 || t.needed || len(t.old) == 0 || planner == n || n.world.inTouch(n, planner, asOf-servesWithin) {
		return false
	}
	var missed, old, unaware int
	for _, witness := range t.witnesses {
		switch at, holds := t.holders[witness]; {
		case !slices.Contains(t.old, witness):
			if !holds {
				missed++
			}
		case holds && at < asOf:
		case slices.Contains(t.unaware, witness):
			old, unaware = old+1, unaware+1
		default:
			old++
		}
	}
	missed = min(missed, len(t.witnesses)-t.promised)
	need := min(rules.ReadQuorum(len(t.witnesses))+1, len(t.witnesses))
	return (old >= 2 || old == 1 && n.lacks(write)) && missed+old >= need && missed+unaware >= need-1
}

// mendOld makes a holder of each old witness that has learnt of a write again, or has had every chance to.
func (w *World) mendOld() {
	for _, n := range w.Nodes {
		for _, write := range n.writes {
			t := &write.traces
			for _, witness := range t.old {
				if _, holds := t.holders[witness]; holds || witness == n || witness.process == nil || !slices.Contains(t.witnesses, witness) {
					continue
				}
				if write.heardBy(witness.process) || n.has(write) && w.spared(n, witness) || write.merged(witness) {
					t.holders[witness] = w.now
				}
			}
		}
	}
}

// merged reports whether an old witness has long been in touch with so many holders of a write that every read quorum of the
// others has one, while the node was down.
func (write *Write) merged(witness *Node) bool {
	n, t := write.Node, &write.traces
	since, reached, holders := n.world.now-2*staleLimit, 0, 0
	for _, other := range t.witnesses {
		if other != witness && n.world.inTouch(witness, other, since) {
			if reached++; t.holders[other] != 0 && t.holders[other] < since {
				holders++
			}
		}
	}
	quorum := rules.ReadQuorum(len(t.witnesses))
	return n.process == nil && n.stoppedAt < since && reached >= quorum && holders >= len(t.witnesses)-quorum
}
