package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/placement"
	"tidewater/internal/summary/view"
)

// pledgeOf returns the pledge that a node's own view shows for it.
func pledgeOf(n *Node) (p *pledge.Pledge) {
	n.process.View.Read(func(v *view.State) { p = v.Entries[n.ID].Manifest.Standing.Own })
	return p
}

// Seeds 29893, 31939 and 8067104 stopped a node in mid-change. Here it stops at each step of the change in turn, with a write in flight.
func TestANodeThatStopsWhileItChangesWitnessesIsJudged(t *testing.T) {
	t.Parallel()
	for size, kind := range map[int]pledge.Kind{3: pledge.Manifest, 4: pledge.Manifest, 5: pledge.Anything, 6: pledge.Manifest, 8: pledge.Manifest} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			// change returns a world in which the first node is about to gain a witness, or to replace one.
			change := func() (*World, *Node) {
				w := New(1, size)
				n := w.Nodes[0]
				for _, n.Setting = range []pledge.Kind{kind, pledge.Manifest} { // anything is for good
					n.Kill()
					for _, member := range w.Nodes {
						member.Start()
					}
					w.AwaitReady(10 * time.Second)
					w.Advance(2 * time.Second)
				}
				if size <= pledge.MaxWitnesses {
					w.Admit(n).Start()
				} else {
					w.Remove(w.Nodes[placement.First(w.alliance.Roster, wire.NodeID(0))[0]], n)
				}
				return w, n
			}
			w, n := change()
			before := n.process.Witness.Stats().Pledges
			w.Await(time.Minute, func() bool { return n.process.Witness.Stats().Pledges > before })
			committed := w.now
			if pledgeOf(n).Kind != kind || committed > time.Minute {
				t.Fatalf("at %v the pledge is %+v", committed, pledgeOf(n))
			}
			const step = 2 * time.Millisecond
			for stop := committed - 20*step; stop < committed+4*step; stop += step {
				w, n := change()
				w.Advance(max(stop-step-w.now, 0))
				n.Write(Put("a", "erosion", nil, 1))
				w.Advance(step)
				w.checkAbsence(n)
				w.Advance(15 * time.Second) // until the witnesses' earlier manifests are replaced
				if w.checkAbsence(n); w.Err() != nil {
					t.Errorf("stopped %v before the commit: %v", committed-stop, w.Err())
				}
			}
		})
	}
}

// Seed 31008267 of TestMirrors paused a node in mid-change. Here it pauses at each step of the change in turn.
func TestAMirrorAnswersForANodeThatStopsWhileItChangesWitnesses(t *testing.T) {
	t.Parallel()
	const far = 80 * time.Millisecond
	for name, c := range map[string]struct {
		sites [][]time.Duration
		step  time.Duration
	}{
		"near":       {nil, 2 * time.Millisecond},
		"far mirror": {[][]time.Duration{{0, far, 0}, {far, 0, far}, {0, far, 0}}, 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			change := func() (*World, *Node) {
				w := NewMirrored(1, 8, func(i int) bool { return i == 0 })
				w.Sites = c.sites
				for _, machine := range w.Machines() {
					machine.Start()
				}
				w.AwaitReady(20 * time.Second)
				n := w.Nodes[0]
				n.Write(Put("a", "erosion", nil, 1))
				w.Advance(6 * time.Second)
				w.Remove(w.Nodes[placement.First(w.alliance.Roster, n.ID)[0]], n)
				return w, n
			}
			w, n := change()
			began, before := w.now, n.process.Witness.Stats().Pledges
			if !w.Await(time.Minute, func() bool { return n.process.Witness.Stats().Pledges > before }) {
				t.Fatal("the witnesses did not change")
			}
			for stop, committed := max(began, w.now-24*c.step), w.now; stop < committed+4*c.step; stop += c.step {
				w, n := change()
				w.Advance(stop - w.now)
				n.Pause()
				if w.checkMirrorAnswers(n); w.Err() != nil {
					t.Errorf("paused %v before the commit: %v", committed-stop, w.Err())
				}
			}
		})
	}
}
