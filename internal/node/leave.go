package node

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// leaving is what a node learns after its own removal.
type leaving struct {
	removed chan struct{}
	shown   sync.Map // by wire.NodeID, the version of the roster that a member had when it took the parting
}

// rosterOf returns 0 for a member that has not taken the parting.
func (l *leaving) rosterOf(id wire.NodeID) uint64 {
	shown, _ := l.shown.Load(id)
	version, _ := shown.(uint64)
	return version
}

// leave waits for the node's removal, and then gives each member its parting. The node's wards may need that to
// replace it, and a steward who removed the node through itself learns who has stored the step.
func (n *Node) leave(ctx context.Context) {
	select {
	case <-n.leaving.removed:
	case <-ctx.Done():
		return
	}
	var partings sync.WaitGroup
	for _, m := range n.chain.Current().Members {
		partings.Go(func() { n.part(ctx, &m) })
	}
	partings.Wait()
}

func (n *Node) part(ctx context.Context, to *roster.Member) {
	const firstWait, longestWait = 50 * time.Millisecond, 30 * time.Second
	for wait := firstWait; clock.Sleep(ctx, wait); wait = min(wait*3/2, longestWait) {
		if body, ok := n.member.Witness.Parting(to.ID); ok {
			if version, err := n.mesh.Part(ctx, to, body); err == nil {
				n.leaving.shown.Store(to.ID, version)
				return
			}
		}
	}
}
