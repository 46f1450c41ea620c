package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/replication/register"
)

// The node is refilled from a mirror that has gone back to the very end of a register. The witnesses have the next.
func TestARefillFromTheEndOfARegisterIsNoLoss(t *testing.T) {
	t.Parallel()
	for size := 5; size <= 9; size++ {
		refillFromTheEnd(t, tell(t, fmt.Sprintf("found size=%d mirrors=1; reset n0 / n0", size)))
	}
}

func refillFromTheEnd(t *testing.T, s *story) {
	n := s.Nodes[0]
	if !s.Await(time.Minute, func() bool { return n.process.Register.Status().Closed }) {
		t.Fatalf("the register is not closed: %v", s.Err())
	}
	old := n.Mirror.Copy()
	s.Await(time.Minute, func() bool { return n.process.Register.Status().State == register.Serving })
	n.Kill() // so that the era which closed it is not the last
	n.Start()
	paired := func() bool {
		return n.Running() && n.process.Register.Status().Open && n.process.Register.Status().State.Leads()
	}
	if !s.Await(time.Minute, paired) {
		t.Fatalf("no other has begun: %v", s.Err())
	}
	s.Advance(time.Second)
	n.Restore(EmptyDisk(), false)
	n.Mirror.Restore(old, true)
	n.Start()
	n.Mirror.Start()
	if !s.Await(time.Minute, n.Ready) {
		t.Errorf("it is not ready: %s; broken promise: %v", n.process.Witness.Status().Problem, s.Err())
	}
}
