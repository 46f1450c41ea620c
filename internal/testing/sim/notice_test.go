package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAStopThatStrandsNobodyIsQuickAndChangesNoPledge(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 16} {
		w := tell(t, "found size=16").World
		var processes []*process
		var before uint64
		for _, n := range w.Nodes {
			processes, before = append(processes, n.process), before+n.process.Witness.Stats().Pledges
		}
		for _, n := range w.Nodes[:count] {
			n.Leave()
		}
		if !w.Await(time.Second, func() bool { return !slices.ContainsFunc(w.Nodes[:count], (*Node).Running) }) {
			t.Errorf("%d members have not stopped after a second: %v", count, w.Err())
		}
		var after uint64
		for _, p := range processes {
			after += p.Witness.Stats().Pledges
		}
		if after != before {
			t.Errorf("the stop of %d members made %d pledges", count, after-before)
		}
	}
}

func TestMembersThatAllStopInTurnDoNotMoveToTheLastOfThem(t *testing.T) {
	t.Parallel()
	w := tell(t, "found size=20").World
	var processes []*process
	for _, n := range w.Nodes {
		processes = append(processes, n.process)
	}
	pledges := func() (sum uint64) {
		for _, p := range processes {
			sum += p.Witness.Stats().Pledges
		}
		return sum
	}
	leave := func(nodes []*Node) {
		for _, n := range nodes {
			n.Leave()
			w.Advance(time.Second)
		}
	}
	leave(w.Nodes[:11])
	w.Advance(noticeAfter)
	before := pledges()
	if leave(w.Nodes[11:]); pledges() != before || w.Err() != nil {
		t.Errorf("the last nine of twenty made %d pledges; broken promise: %v", pledges()-before, w.Err())
	}
}
