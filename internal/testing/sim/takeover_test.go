package sim

import (
	"testing"
	"time"

	"tidewater/internal/membership/pledge"
)

// Two machines start, stop, pause and copy one node's folder at random, over a lossy network and beside failing witnesses.
func TestAtMostOneProcessWithAKeyAnswers(t *testing.T) {
	moved := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := New(seed, 2+int(seed%6))
		for _, n := range w.Nodes {
			n.Setting = pick(w, []pledge.Kind{pledge.Manifest, pledge.Anything})
			n.Start()
		}
		w.AwaitReady(10 * time.Second)
		home := w.Nodes[0]
		home.Stop()
		spare := home.Twin(home.Copy(), false)
		home.Start()
		w.Weather.Loss = 0.1
		answers := func(n *Node) bool { return n.process != nil && n.process.Witness.Status().Answers }
		for range 60 {
			n, other, witness := home, spare, pick(w, w.Nodes[1:])
			if w.chance(0.5) {
				n, other = other, n
			}
			pick(w, []func(){n.Start, n.Start, n.Pause, n.Resume, n.Resume, n.Kill, n.Crash, witness.Kill, witness.Start, witness.Start, func() {
				if n.Running() {
					n.Stop()
				}
				other.Restore(n.Copy(), true)
				other.Start()
			}, func() { other.Restore(n.Copy(), true) }})()
			w.Await(w.upTo(pick(w, []time.Duration{10 * time.Millisecond, 3 * time.Second})), func() bool { return answers(home) && answers(spare) })
			if w.Err() != nil || answers(home) && answers(spare) {
				t.Fatalf("seed %d: at %v both answer, or: %v", seed, w.now, w.Err())
			}
			if answers(spare) {
				moved++
			}
		}
	}
	if moved == 0 && *seeds >= 48 {
		t.Error("the spare machine never took over")
	}
}
