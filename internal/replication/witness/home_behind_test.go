package witness

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

// So a node that gives up its mirror's writes, and runs on, can be backed up again.
func TestANoteOfBeingBehindEndsWithTheNextCheck(t *testing.T) {
	home := vfs.NewMem()
	if err := NoteBehind(home, 7); err != nil {
		t.Fatal(err)
	}
	for passed, want := range []uint64{7, 0} {
		n, err := readNotes(home)
		if got := n.Behind.seq(markValues{reservation: reservation{passed: uint64(passed)}}); got != want || err != nil {
			t.Errorf("after incarnation %d the note asks for write %d, not %d: %v", passed, got, want, err)
		}
	}
}

func TestANodeThatWasFoundBehindItsMirrorWaitsWithoutIt(t *testing.T) {
	net := newNet(t, 1)
	n := net.nodes[0]
	net.run(3 * time.Second)
	n.insist("first", 0, 0)
	must(t, NoteBehind(n.home, 5))
	for range 2 {
		n.open()
		must(t, Vouch(n.home))
		if net.run(3 * time.Second); n.Status().Answers || !strings.Contains(n.Status().Problem, "mirror has shown write 5") {
			t.Fatalf("%+v", n.Status())
		}
	}
	must(t, AcceptLoss(n.home, false, 0))
	for _, lost := range []uint64{4, 0} {
		n.open()
		if net.run(3 * time.Second); !n.Status().Writes || n.Status().Loss.Writes() != lost {
			t.Fatalf("after accept-loss: %+v", n.Status())
		}
	}
}
