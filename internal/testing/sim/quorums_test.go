package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/replication/mirror"
)

// wantOutcomes plays each story, whose output must have what it wants.
func wantOutcomes(t *testing.T, stories map[string]struct{ story, want string }) {
	t.Parallel()
	for name, c := range stories {
		t.Run(name, func(t *testing.T) {
			if s := tell(t, c.story); s.Err() != nil || !strings.Contains(s.out.String(), c.want) {
				t.Fatalf("want %q in:\n%s%v", c.want, &s.out, s.Err())
			}
		})
	}
}

func TestFourOrFiveWitnessesBearALiar(t *testing.T) {
	const liar = "; lie n1 / n0; advance by=3s; mute n0; "
	wantOutcomes(t, map[string]struct{ story, want string }{
		"no write rests on a liar and one more of four": {"found size=5" + liar + "cut n0 / n3 n4; write n0 id=a text=erosion", "too few"},
		"no write rests on a liar and two more of five": {"found size=6" + liar + "cut n0 / n4 n5; write n0 id=a text=erosion", "too few"},
		"a write that one of four missed is not hidden": {
			"found size=5" + liar + "cut n0 / n4; write n0 id=a text=erosion; kill n0; mute n2; advance by=50s; search n4 text=erosion of=a0000",
			"write n0: acknowledged\nsearch n4: partial",
		},
		"a write that one of five missed is not hidden": {
			"found size=6" + liar + "cut n0 / n5; write n0 id=a text=erosion; kill n0; mute n2 n3; advance by=50s; search n5 text=erosion of=a0000",
			"write n0: acknowledged\nsearch n5: partial",
		},
		"two of four give no lease": {"found size=5; cut n0 / n3 n4; advance by=11s; search n0 text=survey of=a0000", "n0 recovering"},
		"the wait for an original begins once four of five hold the claim": {
			"found size=6; crash n0; cut n0 / n4 n5; start n0; advance by=60s; heal; advance by=19s; status n0; advance by=15s; status n0",
			"answers=true writes=false\nstatus n0: answers=true writes=true",
		},
	})
}

func TestAMirrorThatLeadsReplacesWitnesses(t *testing.T) {
	const lost = "found size=12 mirrors=1; kill n0; advance by=20s; write m0 id=a text=survey; kill n0.w0; advance by=2m; kill n0.w1; advance by=5s; " +
		"write m0 id=b text=erosion; "
	const written = "acknowledged\nwrite n0: acknowledged\n"
	wantOutcomes(t, map[string]struct{ story, want string }{
		"and writes with two of the first six gone": {lost + "advance by=40s; search n0.x0 text=erosion of=a0000", written + "search n1: complete, 1 eligible, 1 asked; found [n0/b]"},
		"and is judged by the four that remain": {
			lost + "advance by=2m; kill m0; advance by=50s; search n0.x0 text=dredging of=a0000; search n0.x0 text=erosion of=a0000",
			written + "search n1: complete, 0 eligible, 0 asked; found []\nsearch n1: partial",
		},
		"and its node goes on without it": {
			lost + "advance by=2m; kill m0; start n0; ready n0; write n0 id=c text=erosion; advance by=3m; search n0.x0 text=erosion of=a0000; kill n0.w2 n0.w3; write n0 id=d text=survey",
			"found [n0/c n0/b]\nwrite n0: acknowledged",
		},
		"and its node drops it": {
			lost + "kill m0; unmirror n0; start n0; ready n0; advance by=20s; write n0 id=c text=erosion; search n0 text=erosion of=a0000",
			"found [n0/c n0/b]",
		},
	})
}

func TestNoOperatorIsCalledForWhatTheNodesCanSettle(t *testing.T) {
	wantOutcomes(t, map[string]struct{ story, want string }{
		"a newcomer that does not start, with two of its witnesses down": {
			"found size=6; kill n4 n5; admit n0 count=1 stopped; advance by=45s; search n0 text=survey of=a0006 strict",
			"complete, 0 eligible",
		},
		"a newcomer that has written is not empty to the witnesses that missed it": {
			"found size=6; admit n0 count=1; cut n6 / n4 n5; mute n6; ready n6; write n6 id=a text=erosion; kill n6 n0 n1; advance by=60s; search n4 text=erosion of=a0006",
			"acknowledged\nsearch n4: partial",
		},
		"a reset whose former witnesses close the register": {
			"found size=8 mirrors=1; reset n0 / n0; advance by=10s; write n0 id=a text=erosion", "acknowledged",
		},
		"a reset of a node that once had a mirror": {
			"found size=8 mirrors=1; unmirror n0; restart n0; advance by=60s; reset n0 / n0; advance by=10s; write n0 id=a text=erosion", "acknowledged",
		},
		"vouch at a paired node whose mirror can never lead": {
			"found size=2 mirrors=1; kill n1; advance by=15s; search n0 text=survey of=a0000; vouch n0; advance by=2s; search n0 text=survey of=a0000; " +
				"start n1; advance by=20s; kill n1; advance by=15s; search n0 text=survey of=a0000",
			"found []\nsearch n0: complete, 1 eligible, 1 asked; found [n0/first]\nsearch n0: partial",
		},
	})
}

func TestDataThatClosedTheRegisterIsCurrentAfterAnOlderCopyHasClosedItToo(t *testing.T) {
	for _, written := range []bool{false, true} {
		s := tell(t, "found size=4 mirrors=1; copy n0; write n0 id=a text=erosion; advance by=5s; pause m0; reset n0 / n1; advance by=8s; stop n0; advance by=15s; kill m0; start m0")
		n := s.Nodes[0]
		after := n.Copy()
		n.Restore(s.copies[n], false)
		n.Start()
		if s.Advance(20 * time.Second); !n.process.Witness.Status().Answers {
			t.Fatalf("the older copy does not catch up: %+v", n.process.Witness.Status())
		}
		if written {
			s.do(s.parse("ready n0"))
			s.do(s.parse("write n0 id=b text=erosion"))
			n.Mirror.Kill()
		}
		n.Restore(after, false)
		n.Start()
		s.Advance(time.Minute)
		if answers := n.process != nil && n.process.Witness.Status().Answers; answers == written || s.Err() != nil {
			t.Errorf("with a later write %v, it answers %v: %s%v", written, answers, &s.out, s.Err())
		}
	}
}

// These are expected to fail, as docs/known-issues.md says.
func TestKnownWaitsOfWitnesses(t *testing.T) {
	wantOutcomes(t, map[string]struct{ story, want string }{
		"a reset whose former witnesses may still serve a copy of the mirror": {
			"found size=14 mirrors=1; cut n0 / n0.w0 n0.w1 n0.w2; reset n0 / n0; advance by=20s; write n0 id=a text=erosion", "a mirror that was dropped or has its former witnesses",
		},
		"a newcomer that does not start, with two of its witnesses down and one restarted": {
			"found size=6; kill n4 n5; admit n0 count=1 stopped; advance by=5s; restart n1; advance by=45s; search n0 text=survey of=a0006 strict",
			"n6 unreachable",
		},
	})
}

func TestANodeCatchesUpFromAMirrorThatHasWrittenSinceAcceptLoss(t *testing.T) {
	catchesUpAfterAcceptLoss(t, "advance by=10s; write m0 id=b text=erosion; kill m0; start n0; advance by=30s; start m0; advance by=30s; kill m0; search n0 text=erosion of=a0000")
	catchesUpAfterAcceptLoss(t, "advance by=10s; write m0 id=b text=erosion; start n0; advance by=60s; kill m0; search n0 text=erosion of=a0000")
}

func catchesUpAfterAcceptLoss(t *testing.T, rest string) {
	t.Helper()
	s := tell(t, "found size=4 mirrors=1; copy n0; write n0 id=a text=erosion; advance by=15s; rollback n0; accept-loss n0")
	if err := mirror.AcceptLoss(s.Nodes[0].disk.data, rand.NewChaCha8([32]byte{})); err != nil {
		t.Fatal(err)
	}
	for line := range strings.SplitSeq(rest, ";") {
		s.do(s.parse(line))
	}
	if !strings.Contains(s.out.String(), "complete, 1 eligible, 1 asked; found [n0/b n0/a]") || s.Err() != nil {
		t.Errorf("%s%v", &s.out, s.Err())
	}
}

// The first request does not cover the mirror's write, so it stays pending for as long as the test likes.
func TestNoMirrorIsFilledWhileAcceptLossIsPending(t *testing.T) {
	t.Parallel()
	s := tell(t, "found size=4 mirrors=1; write n0 id=a text=erosion; advance by=15s; copy n0; write n0 id=c text=erosion; advance by=15s; "+
		"kill n0; advance by=10s; write m0 id=b text=erosion; advance by=15s; wipe m0; rollback n0; start m0")
	n := s.Nodes[0]
	accept := func(seed byte) {
		n.AcceptLoss()
		if err := mirror.AcceptLoss(n.disk.data, rand.NewChaCha8([32]byte{seed})); err != nil {
			t.Fatal(err)
		}
		n.Start()
		if s.Advance(time.Minute); n.process == nil {
			t.Fatalf("the node does not start: %v", n.starting.program.Problem())
		}
	}
	accept(0)
	if problem := n.process.Witness.Status().Problem; !strings.Contains(problem, "run that command again") {
		t.Fatalf("after the first request, the node says %q", problem)
	}
	if run, err := mirror.LastRun(n.Mirror.disk.data); run != "" || err != nil {
		t.Errorf("the mirror has been filled: %q, %v", run, err)
	}
	accept(1)
	n.Kill()
	s.do(s.parse("search n1 text=erosion of=a0000"))
	if !strings.Contains(s.out.String(), "found [n0/a]") || s.Err() != nil {
		t.Errorf("%s%v", &s.out, s.Err())
	}
}
