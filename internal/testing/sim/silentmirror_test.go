package sim

import (
	"fmt"
	"testing"
	"time"
)

// The link to a mirror that has gone silent stays up for some seconds, in which the roster drops that mirror.
func TestWritesGoOnIfTheNextMirrorIsAdmittedAsTheOldOneGoesSilent(t *testing.T) {
	for _, gap := range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			s := tell(t, "found size=4 mirrors=1")
			n := s.Nodes[0]
			old := n.Mirror
			old.Pause()
			s.Advance(gap)
			s.admitNextMirror(n)
			if s.Advance(20 * time.Second); !n.process.Register.Status().Open || !n.process.Witness.Status().Writes {
				t.Fatalf("it has closed its register, or takes no writes: %v", s.Err())
			}
			if old.Resume(); !s.Await(time.Minute, func() bool { return n.process.Register.Status().Closed }) || s.Err() != nil {
				t.Fatalf("the register stays open although the mirror is back: %v", s.Err())
			}
		})
	}
}

func TestARegisterClosesSoonIfTheRosterDropsAMirrorThatRuns(t *testing.T) {
	for _, story := range []string{"found size=4 mirrors=1", "found size=4 mirrors=1; kill n0; advance by=20s; start n0; ready n0"} {
		s := tell(t, story)
		n := s.Nodes[0]
		s.admitNextMirror(n)
		if !s.Await(8*time.Second, func() bool { return n.process.Register.Status().Closed }) || s.Err() != nil {
			t.Errorf("%s: the register stays open: %v", story, s.Err())
		}
	}
}

// admitNextMirror leaves the old mirror in the node's settings.
func (s *story) admitNextMirror(n *Node) {
	old := n.Mirror
	s.AdmitMirror(n.NewMirror(), s.Nodes[1])
	n.Mirror = old
}
