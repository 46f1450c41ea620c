package sim

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/replication/mirror"
)

const backedUp = "found size=4 mirrors=1; write n0 id=a text=erosion; advance by=15s; copy n0; write n0 id=c text=erosion; advance by=15s; "

// startAfterAcceptLoss does what the command does to a node with a mirror. The seed names the new history.
func startAfterAcceptLoss(t *testing.T, n *Node, seed byte) {
	t.Helper()
	n.AcceptLoss()
	if err := mirror.AcceptLoss(n.disk.data, rand.NewChaCha8([32]byte{seed})); err != nil {
		t.Fatal(err)
	}
	n.Start()
}

// wantTheBackupsRecords asks the node, and then its mirror alone.
func wantTheBackupsRecords(t *testing.T, s *story) {
	t.Helper()
	s.do(s.parse("search n1 text=erosion of=a0000"))
	s.Nodes[0].Kill()
	s.Advance(15 * time.Second)
	s.do(s.parse("search n1 text=erosion of=a0000"))
	if strings.Count(s.out.String(), "found [n0/a]") != 2 || s.Err() != nil {
		t.Fatalf("%s%v", &s.out, s.Err())
	}
}

func TestKnownWayBackThatNeedsASecondAcceptLoss(t *testing.T) {
	t.Parallel()
	for _, led := range []bool{false, true} {
		since := ""
		if led {
			since = "kill n0; advance by=10s; write m0 id=b text=erosion; advance by=15s; "
		}
		s := tell(t, backedUp+since+"wipe m0; rollback n0; start m0")
		n := s.Nodes[0]
		startAfterAcceptLoss(t, n, 0)
		s.Advance(time.Minute)
		status := n.process.Witness.Status()
		if status.Answers == led || strings.Contains(status.Problem, "run that command again") != led || s.Err() != nil {
			t.Fatalf("with a mirror that has led %v, docs/known-issues.md should say otherwise: %+v, %v", led, status, s.Err())
		}
		if led {
			startAfterAcceptLoss(t, n, 1)
			s.Advance(time.Minute)
		}
		wantTheBackupsRecords(t, s)
	}
	t.Log("fails as expected")
}

func TestKnownSecondAcceptLossThatSplitsThePair(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		s := tell(t, backedUp+"wipe m0; rollback n0; start m0")
		n := s.Nodes[0]
		startAfterAcceptLoss(t, n, 0)
		s.Await(time.Minute, func() bool {
			run, err := mirror.LastRun(n.Mirror.disk.data)
			return run != "" && err == nil
		})
		if status := n.process.Witness.Status(); status.Answers {
			t.Fatalf("the node answers once its mirror is filled, so docs/known-issues.md should say otherwise: %+v", status)
		}
		if n.Kill(); again {
			startAfterAcceptLoss(t, n, 1)
		} else {
			n.Start()
		}
		s.Advance(2 * time.Minute)
		if again {
			if n.process != nil || !errors.Is(n.starting.program.Problem(), mirror.ErrDiverged) {
				t.Fatal("a second request does not split the pair, so docs/known-issues.md should say otherwise")
			}
			n.Kill()
			s.do(s.parse("wipe m0"))
			n.Mirror.Start()
			n.Start()
			s.Advance(time.Minute)
		}
		wantTheBackupsRecords(t, s)
	}
	t.Log("fails as expected")
}

func TestTheLossOfAPairIsCounted(t *testing.T) {
	t.Parallel()
	s := tell(t, backedUp+"write n0 id=d text=erosion; advance by=15s; wipe m0; rollback n0 machine; start m0")
	n := s.Nodes[0]
	for seed := range byte(2) { // the first has the node report what it lacks
		startAfterAcceptLoss(t, n, seed)
		s.Advance(time.Minute)
	}
	if status := n.process.Witness.Status(); !status.Answers || status.Loss.Writes() != 2 || s.Err() != nil {
		t.Fatalf("after two writes were lost: %+v, %v", status, s.Err())
	}
}
