package sim

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/replication/register"
)

// answeringAmidPairing returns a node that has restarted without its register's first entry, which only its mirror has.
// The node has just begun to answer, and the mirror is cut off.
func answeringAmidPairing(t *testing.T) (*story, *Node) {
	s := tell(t, "found size=4 mirrors=1; advance by=30s; weather delay=40ms; kill n0 m0; new-mirror n0; start n0 m0; admit-mirror m0 / n1")
	n, witnesses := s.Nodes[0], s.Nodes[1:]
	await := func(what string, done func() bool) {
		if !s.Await(time.Minute, done) {
			t.Fatal("never", what, s.Err())
		}
	}
	in := func(state register.State) func() bool {
		return func() bool {
			return n.process != nil && n.process.Member != nil && n.process.Register.Status().State == state
		}
	}
	s.Cut([]*Node{n.Mirror}, witnesses)
	await("claims a second register", func() bool { return in(register.Claiming)() && n.process.Register.Status().Closed })
	before := n.Copy()
	s.Advance(60 * time.Millisecond) // the promises are on their way back
	s.Cut([]*Node{n}, witnesses)
	await("wins", in(register.Settling))
	await("tells the mirror", func() bool {
		return n.Mirror.process.register().Status().LogEpoch == n.process.Register.Status().LogEpoch
	})
	n.Kill()
	s.Advance(time.Second)
	n.Restore(before, false)
	s.Heal()
	s.do(s.parse("cut m0 / others"))
	n.Start()
	await("answers", func() bool { return n.process != nil && n.process.answered })
	return s, n
}

// waitsAfterReset resets a node's witnesses, and reports whether it then asks for its operator.
func waitsAfterReset(s *story, n *Node) bool {
	s.Reset(n, n)
	s.Advance(time.Second)
	s.Heal()
	s.Advance(time.Minute)
	status := n.process.Witness.Status()
	return !status.Answers && strings.Contains(status.Problem, "were reset")
}

// A lease shows the folder to be current only while it lasts, so a node that has answered may yet need its operator.
func TestANodeThatLostItsLeaseAmidPairingWaitsAfterAReset(t *testing.T) {
	s, n := answeringAmidPairing(t)
	s.Heal()
	s.do(s.parse("cut n0 / others m0"))
	s.Advance(20 * time.Second)
	write := n.Mirror.Write(Put("r", "survey", nil, 100))
	if s.Await(time.Minute, func() bool { return write.Done }); !write.Done || write.Err != nil {
		t.Fatal("the mirror has taken no write:", write.Err, s.Err())
	}
	n.Mirror.Kill()
	if !waitsAfterReset(s, n) || !n.process.unleasedAtReset || s.Err() != nil {
		t.Error(n.process.Witness.Status(), n.process.unleasedAtReset, s.Err())
	}
}

func TestKnownResetOfANodeThatAnswersAmidPairing(t *testing.T) {
	s, n := answeringAmidPairing(t)
	if !waitsAfterReset(s, n) || s.Err() != nil {
		t.Fatal("docs/known-issues.md should say otherwise:", n.process.Witness.Status(), s.Err())
	}
	if n.process.unleasedAtReset {
		t.Fatal("the judge takes a node that had its lease for one that was not answering")
	}
	t.Log("fails as expected")
}
