package sim

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/membership/pledge"
)

// The original is cut off, and still sure of its roster. It would call the newcomer's record absent.
func TestANewcomerTakesNoWriteWhileTheOriginalOfACloneMayAnswer(t *testing.T) {
	s := tell(t, "found size=5")
	original := s.Nodes[0].Clone(nil)
	s.Advance(time.Second)
	newcomer := s.Admit(s.Nodes[1])
	newcomer.Start()
	if !s.Await(time.Minute, newcomer.Ready) || original.process.Reads() == nil {
		t.Errorf("the newcomer is ready: %v, and the original reads: %v; %v", newcomer.Ready(), original.process.Reads(), s.Err())
	}
}

func TestACloneWithAnotherSettingStillWaitsOutItsOriginalsLease(t *testing.T) {
	for _, size := range []string{"2", "5"} {
		s := tell(t, "found size="+size)
		n := s.Nodes[0]
		n.Setting = pledge.Anything
		original := n.Clone(nil)
		if !s.Await(time.Minute, n.Ready) || original.process.Reads() == nil {
			t.Errorf("among %s the clone is ready: %v, and the original reads: %v; %v", size, n.Ready(), original.process.Reads(), s.Err())
		}
	}
}

func TestACloneThatIsWipedAtOnceStillWaitsOutItsOriginalsLease(t *testing.T) {
	s := tell(t, "found size=5 empty")
	n := s.Nodes[0]
	original := n.Clone(nil)
	s.Advance(time.Second)
	n.Restore(EmptyDisk(), true)
	n.Start()
	if !s.Await(time.Minute, n.Ready) || original.process.Reads() == nil {
		t.Errorf("the clone is ready: %v, and the original reads: %v; %v", n.Ready(), original.process.Reads(), s.Err())
	}
}

func TestACopyThatMustWaitLeavesTheMirrorToItsOriginal(t *testing.T) {
	s := tell(t, "found size=4 mirrors=1 unpaired; pause n0; advance by=10s")
	n := s.Nodes[0]
	copied := &Node{ID: n.ID, Archive: n.Archive, Setting: n.Setting, Mirror: n.Mirror, world: s.World, seed: n.seed, original: n, host: -1, disk: n.Copy().ByFiles()}
	n.twin = copied
	copied.Start()
	s.Advance(15 * time.Second)
	if problem := copied.process.Witness.Status().Problem; !strings.Contains(problem, "may still be running") {
		t.Fatalf("the copy says %q", problem)
	}
	s.do(s.parse("resume n0"))
	s.Advance(10 * time.Second)
	if s.do(s.parse("write n0 id=a text=erosion")); s.Err() != nil || !strings.Contains(s.out.String(), "acknowledged") {
		t.Errorf("%s%v", &s.out, s.Err())
	}
}

// The clone and one other witness would be a write quorum, and the original and the third a read quorum.
func TestTheCloneOfAWitnessConfirmsNothingNewWhileItsOriginalVouches(t *testing.T) {
	for _, setting := range []string{"manifest", "old-area"} {
		s := tell(t, "found size=4; set n0 pledge="+setting+"; restart n0; advance by=25s; set n0 pledge=manifest; cut n0 / n3")
		original := s.Nodes[1].Clone([]*Node{s.Nodes[3]})
		if setting != "manifest" { // the write then waits for a new pledge too
			s.Nodes[0].Kill()
			s.Nodes[0].Start()
		}
		s.Advance(time.Second)
		var write *Write
		for range 10 {
			write = s.Nodes[0].Write(Put("a", "erosion", &[2]float64{100, 10}, 100))
			if s.Await(time.Minute, func() bool { return write.Done }); write.acked != never {
				break
			}
			s.Await(time.Minute, s.Nodes[0].Ready)
		}
		if write.acked == never || original.process.Reads() == nil {
			t.Errorf("under %s the write is acknowledged: %v, and the original has its lease: %v; %v", setting, write.acked != never, original.process.Reads() == nil, s.Err())
		}
	}
}
