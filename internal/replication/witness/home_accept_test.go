package witness

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

// The old folder runs once with a clock that is a day fast, and hears no witness.
func TestAcceptLossGivesUpNoWriteThatItDidNotName(t *testing.T) {
	net := newNet(t, 4)
	n := net.nodes[0]
	n.insist("early", 0, 0)
	net.run(time.Second)
	must(t, n.Close())
	goodHome, goodData := n.home, n.data
	n.home, n.data = goodHome.Clone(), goodData.Clone()
	net.now.Wall += (24 * time.Hour).Microseconds()
	n.open()
	must(t, n.Close())
	must(t, AcceptLoss(n.home, false, 0))
	net.now.Wall -= (24 * time.Hour).Microseconds()
	oldHome, oldData := n.home, n.data

	n.home, n.data = goodHome, goodData
	n.open()
	net.run(3 * time.Second)
	n.insist("later", 0, 0)
	n.insist("last", 0, 0)
	net.run(3 * time.Second)
	must(t, n.Close())

	n.home, n.data = oldHome, oldData
	n.open()
	if net.run(30 * time.Second); n.Status().Answers || !strings.Contains(n.Status().Problem, "acknowledged write 3") {
		t.Fatalf("the old folder has the status %+v", n.Status())
	}
	must(t, AcceptLoss(n.home, false, 0))
	n.open()
	if net.run(30 * time.Second); !n.Status().Writes || n.Status().Loss.Writes() != 2 {
		t.Fatalf("once the loss is named: %+v", n.Status())
	}
}

func TestABackupInANewFolderIsACopy(t *testing.T) {
	for _, ranEmpty := range []bool{false, true} {
		net := newNet(t, 1)
		n := net.nodes[0]
		net.run(3 * time.Second)
		n.insist("first", 0, 0)
		saved := n.data.Clone()
		if n.home, n.data = vfs.NewMem(), vfs.NewMem(); ranEmpty {
			n.open()
			net.run(3 * time.Second)
			must(t, n.Close())
		}
		n.data = saved
		must(t, NoteRestore(n.home, 1))
		for range 2 {
			n.open()
			if net.run(10 * time.Second); n.Status().Answers || !strings.Contains(n.Status().Problem, "restored") {
				t.Fatalf("ran empty %v: %+v", ranEmpty, n.Status())
			}
		}
		must(t, Vouch(n.home))
		if net.run(3 * time.Second); !n.Status().Answers {
			t.Fatalf("ran empty %v, and vouched for: %+v", ranEmpty, n.Status())
		}
	}
}
