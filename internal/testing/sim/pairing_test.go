package sim

import (
	"testing"
	"time"

	"tidewater/internal/replication/register"
)

const aboutToPair = "found size=3; new-mirror n0; start m0; restart n0; advance by=30s; admit-mirror m0 / n1"

func (s *story) awaitPairing() {
	if !s.Await(time.Minute, func() bool { return s.Nodes[0].process.Witness.Status().Paired }) {
		s.t.Fatal("the node did not pair")
	}
}

// Among three members a register's first claim needs both witnesses. Here one of them stops at each step of a pairing in turn.
// It can be judged only if the node that pairs goes on publishing.
func TestAWitnessThatStopsWhileItsWardPairsIsJudged(t *testing.T) {
	t.Parallel()
	s := tell(t, aboutToPair)
	s.awaitPairing()
	const step = 2 * time.Millisecond
	for stop, paired := s.now-5*step, s.now; stop < paired+20*step; stop += step {
		s := tell(t, aboutToPair)
		n, witness := s.Nodes[0], s.Nodes[1]
		s.Advance(max(stop-s.now, 0))
		witness.Pause()
		s.Advance(40 * time.Second) // until the beats from before the pairing have lapsed
		if s.checkAbsence(witness); s.Err() != nil {
			t.Errorf("stopped %v after the commit: %v", stop-paired, s.Err())
			continue
		}
		witness.Resume()
		s.Advance(40 * time.Second)
		write := n.Write(Put("a", "erosion", nil, 1))
		s.Advance(10 * time.Second)
		if reason := s.incomplete(witness); reason != "" || !write.Done || write.Err != nil || !write.registered || s.Err() != nil {
			t.Errorf("stopped %v after the commit, and came back: search %q, write %v, world %v", stop-paired, reason, write.Err, s.Err())
		}
	}
}

// Until its register begins, a node answers and beats under its own lease, which is longer than the register's.
func TestACloneOutwaitsANodeThatHasJustPaired(t *testing.T) {
	s := tell(t, aboutToPair)
	s.awaitPairing()
	n := s.Nodes[0]
	clone := n.Twin(n.Copy(), true, s.Nodes[1:]...)
	clone.Kill()
	n.Mirror.Kill()
	clone.Mirror = n.Mirror // without one it would close the register
	n.Pause()
	clone.Start()
	if !s.Await(time.Minute, func() bool { return clone.process != nil && clone.process.Member != nil }) {
		t.Fatalf("the clone did not start: %v", s.Err())
	}
	n.Resume()
	if !s.Await(time.Minute, func() bool { return clone.process.Register.Status().State == register.Leading }) {
		t.Fatalf("the clone never takes over: %v", s.Err())
	}
	if n.process.Reads() == nil {
		t.Error("the clone leads, and its original still answers")
	}
}

func TestANodeWritesAlthoughAWitnessStopsWhileItPairs(t *testing.T) {
	t.Parallel()
	s := tell(t, aboutToPair)
	s.awaitPairing()
	const step = 2 * time.Millisecond
	for stop, paired := s.now-5*step, s.now; stop < paired+20*step; stop += step {
		s := tell(t, aboutToPair)
		s.Advance(max(stop-s.now, 0))
		s.Nodes[1].Pause()
		s.Advance(10 * time.Second)
		write := s.Nodes[0].Write(Put("a", "erosion", nil, 1))
		if s.Advance(5 * time.Second); !write.Done || write.Err != nil || s.Err() != nil {
			t.Errorf("stopped %v after the commit: done %v, write %v, world %v", stop-paired, write.Done, write.Err, s.Err())
		}
	}
}
