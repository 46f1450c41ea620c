package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/witness"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

// pledgeOf returns the pledge that a node's own view shows for it.
func pledgeOf(n *Node) (p *pledge.Pledge) {
	n.process.View.Read(func(v *view.State) { p = v.Entries[n.ID].Manifest.Standing.Own })
	return p
}

// Seeds 29893 and 31939 stopped a node in mid-change. Here it stops at each step of the change in turn, with a write in flight.
func TestANodeThatStopsWhileItChangesWitnessesIsJudged(t *testing.T) {
	for _, size := range []int{3, 4, 6, 8} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			// change returns a world in which the first node is about to gain a witness, or to replace one.
			change := func() (*World, *Node) {
				w := New(1, size)
				for _, n := range w.Nodes {
					n.Start()
				}
				w.AwaitReady(10 * time.Second)
				w.Advance(2 * time.Second)
				n := w.Nodes[0]
				if size <= pledge.MaxWitnesses {
					w.Admit(n).Start()
				} else {
					w.Remove(w.Nodes[witness.First(w.alliance.Roster, wire.NodeID(0))[0]], n)
				}
				return w, n
			}
			w, n := change()
			before := n.process.Witness.Stats().Pledges
			w.Await(time.Minute, func() bool { return n.process.Witness.Stats().Pledges > before })
			committed := w.now
			if pledgeOf(n).Kind != pledge.Manifest || committed > time.Minute {
				t.Fatalf("at %v the pledge is %+v", committed, pledgeOf(n))
			}
			const step = 2 * time.Millisecond
			for stop := committed - 20*step; stop < committed+4*step; stop += step {
				w, n := change()
				w.Advance(max(stop-step-w.now, 0))
				n.Write(Put("a", "erosion", nil, 1))
				w.Advance(step)
				if w.checkAbsence(n); w.Err() != nil {
					t.Errorf("stopped %v before the commit: %v", committed-stop, w.Err())
				}
			}
		})
	}
}
