package sim

import (
	"slices"
	"testing"
	"time"
)

// Two rounds that are sent 5 ms apart are often answered in the other order.
func TestAWriteGoesToAWitnessWhoseReceiptsCrossed(t *testing.T) {
	s := tell(t, "found size=7")
	s.Weather.Jitter = 8 * time.Millisecond
	n := s.Nodes[0]
	for i := range 50 {
		n.Write(Put("a", "erosion", nil, i))
		s.Advance(5 * time.Millisecond)
		n.Write(Put("b", "erosion", nil, i))
		s.Advance(150 * time.Millisecond)
		write := n.Write(Put("c", "erosion", nil, i))
		if s.Advance(time.Second); len(write.traces.holders) != 6 {
			t.Fatalf("write %d was acknowledged with %d witnesses", i, len(write.traces.holders))
		}
	}
}

// For 10 s after a loss of power a witness answers, but stores nothing new. A newcomer waits 20 s for it.
func TestAWitnessThatMustWaitIsNotAskedWithoutPause(t *testing.T) {
	for name, c := range map[string]struct {
		story string
		most  int
	}{
		"by its ward":   {"found size=4; crash n1; set n0 pledge=old-area; restart n0; delete n0 id=first; set n0 pledge=manifest; restart n0; start n1; advance by=2s", 145},
		"by a newcomer": {"found size=4; crash n0 n1 n2 n3; start n0 n1 n2 n3; advance by=11s; admit n0 count=1; advance by=2s", 170},
		"by a mirror":   {"found size=4 mirrors=1; pause n1 n2 n3; advance by=5s", 70},
	} {
		s, sent := tell(t, c.story), 0
		s.garble = func(body []byte) []byte { sent++; return body }
		if s.Advance(6 * time.Second); sent > c.most || s.Err() != nil {
			t.Errorf("%s: %d messages in 6 s; %v", name, sent, s.Err())
		}
	}
}

// A newcomer needs the word of every member, and none can give it for 20 s after a loss of power.
func TestNewcomersWaitForOneMemberAtATime(t *testing.T) {
	s := tell(t, "found size=16; crash n0..n15; start n0..n15; advance by=4s; admit n0 count=4; advance by=7s")
	sent, newcomers := 0, s.Nodes[16:]
	s.garble = func(body []byte) []byte { sent++; return body }
	if s.Advance(6 * time.Second); sent > 900 {
		t.Errorf("%d messages in 6 s", sent)
	}
	joined := func() bool { return !slices.ContainsFunc(newcomers, func(n *Node) bool { return !n.Ready() }) }
	if !s.Await(7*time.Second, joined) || s.Err() != nil {
		t.Errorf("the newcomers are not ready 24 s after the members started; %v", s.Err())
	}
}

// The node is cut off at each moment of a change of witnesses, until it has lost its lease.
func TestAHandoverGoesOnOnceACutHasHealed(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 40*time.Millisecond; wait += 2 * time.Millisecond {
		s := tell(t, "found size=5; kill n4; remove n4 / n0")
		s.Advance(wait)
		for _, line := range []string{"cut n0 / others", "advance by=12s", "heal", "advance by=3s"} {
			s.do(s.parse(line))
		}
		if _, pending := s.Nodes[0].process.Witness.Pledges(); pending != nil || s.Err() != nil {
			t.Errorf("after a cut at %v, pledge %v is still pending; %v", wait, pending, s.Err())
		}
	}
}
