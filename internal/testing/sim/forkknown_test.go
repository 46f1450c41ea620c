package sim

import (
	"testing"
	"time"
)

// The other side of a fork has removed two witnesses, and a member is down. Nodes that reopen at the merge have too few for a start.
func TestKnownMergeThatStopsTheMajority(t *testing.T) {
	s := tell(t, "found size=9")
	s.renumbering(s.Nodes[2], s.Nodes[3])
	down, n := s.Nodes[4], s.Nodes[8]
	down.Kill()
	if s.Advance(15 * time.Second); !n.Ready() {
		t.Fatalf("it is not ready before the merge: %v", s.Err())
	}
	s.Heal()
	if s.Advance(2 * time.Minute); n.Ready() {
		t.Fatalf("it is ready, and docs/known-issues.md should say so: %v", s.Err())
	}
	if down.Start(); !s.Await(time.Minute, n.Ready) {
		t.Fatalf("it is not ready once all run: %v", s.Err())
	}
	t.Log("fails as expected")
}

// The four witnesses that remain all reopen, and each then needs four others to catch up.
func TestKnownMergeThatStopsALeadingMirror(t *testing.T) {
	s := tell(t, "found size=9 mirrors=1")
	n := s.Nodes[0]
	own, _ := n.process.Witness.Pledges()
	s.renumbering(s.Nodes[own.Witnesses[4]], s.Nodes[own.Witnesses[5]])
	n.Kill()
	ready := func() bool { return n.Mirror.process.mirror.Ready() == nil }
	if s.Advance(15 * time.Second); !ready() {
		t.Fatalf("it is not ready before the merge: %v", s.Err())
	}
	s.Heal()
	if s.Advance(2 * time.Minute); ready() {
		t.Fatalf("it is ready, and docs/known-issues.md should say so: %v", s.Err())
	}
	if n.Start(); !s.Await(2*time.Minute, ready) {
		t.Fatalf("it is not ready once its node runs: %v", s.Err())
	}
	t.Log("fails as expected")
}
