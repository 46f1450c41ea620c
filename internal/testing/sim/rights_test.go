package sim

import (
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

const aYear = 365 * 24 * time.Hour

func embargoFor(t *testing.T, n *Node, d time.Duration) {
	t.Cleanup(func() { // a world stands still after a broken promise, and its searches then find nothing
		if err := n.world.Err(); err != nil {
			t.Error(err)
		}
	})
	n.Write(putWith("r", record.EmbargoProperty, record.Time(epoch+(n.world.now+d).Microseconds())))
	n.world.Advance(20 * time.Second)
}

func TestOneFastClockEndsNoEmbargo(t *testing.T) {
	for _, members := range []int{2, 3, 7} {
		w := startedWorld(members, false)
		owner, other := w.Nodes[0], w.Nodes[1]
		embargoFor(t, owner, aYear)
		owner.Skew = 2 * aYear
		for _, when := range []string{"while it runs", "after a start"} {
			owner.Write(putWith("memo", record.VisibilityProperty, property.Members))
			w.Advance(time.Minute)
			if s := findNests(other, false); len(s.Hits) > 0 || members > 2 && s.lacks(owner.Archive) {
				t.Errorf("among %d, %s: %v", members, when, s)
			}
			owner.Stop()
			owner.Start()
		}
	}
}

func TestOneSlowClockBringsNoEmbargoBack(t *testing.T) {
	for _, members := range []int{2, 3, 7} {
		w := startedWorld(members, false)
		owner := w.Nodes[0]
		embargoFor(t, owner, -aYear)
		owner.Skew = -2 * aYear
		owner.Write(putWith("memo", record.VisibilityProperty, property.Members))
		w.Advance(time.Minute)
		if s := findNests(w.Nodes[1], false); len(s.Hits) != 1 {
			t.Errorf("among %d: %v", members, s)
		}
	}
}

func TestALoneNodesEmbargoHoldsAgainOnceItsClockIsRight(t *testing.T) {
	w := startedWorld(1, false)
	n := w.Nodes[0]
	w.mostSkew = 2 * aYear // a lone node goes by its own clock, so the judge must know of that
	embargoFor(t, n, aYear)
	for want, skew := range []time.Duration{0, 2 * aYear, 0} {
		n.Skew = skew
		w.Advance(20 * time.Second)
		if s := findNests(n, false); len(s.Hits) != want%2 || s.lacks(n.Archive) {
			t.Errorf("step %d: %v", want, s)
		}
	}
}

func TestASlowPlannerKnowsThatAnEmbargoHasEnded(t *testing.T) {
	w := startedWorld(7, false)
	owner, slow := w.Nodes[0], w.Nodes[1]
	slow.Skew = -10 * time.Minute
	embargoFor(t, owner, time.Minute)
	owner.Stop()
	w.Advance(2 * time.Minute)
	if s := findNests(slow, false); !s.lacks(owner.Archive) {
		t.Error(s)
	}
}

func TestTheFastClockOfAMirrorThatLeadsEndsNoEmbargo(t *testing.T) {
	w := NewMirrored(1, 7, func(i int) bool { return i == 0 })
	for _, n := range w.Machines() {
		n.Start()
	}
	w.AwaitReady(time.Minute)
	owner := w.Nodes[0]
	embargoFor(t, owner, aYear)
	owner.Kill()
	owner.Mirror.Skew = 2 * aYear
	w.Advance(20 * time.Second)
	owner.Mirror.Write(putWith("memo", record.VisibilityProperty, property.Members))
	for range 5 {
		if s := findNests(w.Nodes[1], false); len(s.Hits) > 0 || s.lacks(owner.Archive) {
			t.Fatal(s)
		}
	}
	w.Advance(time.Minute)
	if s := findNests(w.Nodes[1], true); len(s.Hits) != 1 {
		t.Error(s)
	}
}
