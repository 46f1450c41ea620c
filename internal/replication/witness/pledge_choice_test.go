package witness

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestNoSetIsProposedBeforeAWriteQuorumOfItHaveEchoed(t *testing.T) {
	net, n := witnessedNet(t, 10)
	before := n.state.Own.p
	next := slices.Clone(before.Witnesses[:3])
	var dead []*testNode
	for _, other := range net.nodes[1:] {
		if !slices.Contains(before.Witnesses, other.id) {
			other.drops = func(wire.Kind, []byte) bool { return true }
			next, dead = append(next, other.id), append(dead, other)
		}
	}
	slices.Sort(next)
	n.chooser.successors = new(next)
	net.run(time.Second)
	if own, pending := n.Pledges(); own != before || pending != nil {
		t.Fatalf("with three of its six silent, the node has the pledge %v, and %v pending", own, pending)
	}
	dead[0].drops, n.chooser.successors = nil, new(next)
	net.run(time.Second)
	if own, _ := n.Pledges(); !slices.Equal(own.Witnesses, next) {
		t.Fatalf("with four that answer, the node has the witnesses %v", own.Witnesses)
	}
}
