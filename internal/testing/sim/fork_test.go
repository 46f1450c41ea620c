package sim

import (
	"testing"
	"time"
)

// Each side of a fork removes one of the other two members that n1 knows, and no operator hands either side the other's steps.
func TestAForkMergesUnaided(t *testing.T) {
	s := tell(t, "found size=3; cut n1 / n0 n2")
	member := s.Nodes[1]
	s.Fork(func() { s.Remove(s.Nodes[0], member) }, func() {
		s.Admit(s.Nodes[2]).Start()
		s.Remove(s.Nodes[2], s.Nodes[3])
	})
	s.Nodes[0].Kill()
	s.Nodes[2].Kill()
	s.Heal()
	merged := func() bool { return member.process.links(s.Nodes[3]) }
	if !s.Await(time.Minute, merged) {
		t.Fatalf("the fork does not merge: %v", s.Err())
	}
}
