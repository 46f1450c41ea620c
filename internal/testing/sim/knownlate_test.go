package sim

import (
	"testing"
	"time"
)

// This is expected to fail. The planner has only one search, which waits for a paused member.
func TestKnownHaltThatMakesAnIdlePlannerLate(t *testing.T) {
	const deadline, allowed = time.Second, 100 * time.Millisecond
	took := func(haltAt, halt time.Duration) time.Duration {
		s := tell(t, "found size=8")
		planner, owner := s.Nodes[0], s.Nodes[1]
		owner.Write(Put("first", "gauge", nil, 0))
		s.Advance(15 * time.Second)
		owner.Pause()
		request := Ask("gauge", nil, 0)
		request.Deadline = deadline
		search := planner.Search(request, nil)
		s.Advance(haltAt)
		planner.Pause()
		s.Advance(halt)
		planner.Resume()
		if s.Advance(2 * deadline); !search.Done || s.Err() != nil {
			t.Fatal("the search has not ended well:", s.Err())
		}
		return search.Took
	}
	steady := took(0, 0)
	if halted := took(steady-time.Millisecond, 3*allowed); steady > deadline || halted <= deadline+allowed {
		t.Fatalf("it took %v, and %v with a halt, so docs/known-issues.md should say otherwise", steady, halted)
	}
	t.Log("fails as expected")
}
