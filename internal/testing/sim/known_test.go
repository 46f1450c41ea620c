package sim

import (
	"strings"
	"testing"
	"time"
)

// Each of these stories ends in a broken promise, mostly since a node sees just what it would see in another run.
// They are expected to fail, as docs/known-issues.md says.
func TestKnownIssues(t *testing.T) {
	for name, c := range map[string]struct{ story, wrong string }{
		"a snapshot of a lone node": {
			"found size=1; copy n0; write n0 id=a text=erosion; rollback n0 machine; start n0; ready n0; search n0 text=erosion",
			"complete, 0 eligible",
		},
		"a snapshot from when a founder was alone": {
			"found size=1; copy n0; admit n0 count=2; advance by=30s; write n1 id=a text=erosion; advance by=35s; cut n0 / others; " +
				"rollback n0 machine; start n0; ready n0; search n0 text=erosion",
			"complete, 0 eligible",
		},
		"members that are removed while cut off": {
			"found size=4; cut n0..n2 / n3; remove n0..n2 / n3; advance by=60s; write n3 id=a text=erosion; advance by=40s; search n0 text=erosion",
			"write n3: acknowledged\nsearch n0: complete, 0 eligible",
		},
		"a liar behind a write that a witness missed": {
			"found size=4; lie n1 / n0; advance by=3s; mute n0; cut n0 / n3; write n0 id=a text=erosion; kill n0; mute n2; advance by=50s; search n3 text=erosion of=a0000",
			"complete, 0 eligible",
		},
		"a refused write that turns up after a restore": {
			"found size=4; copy n0; cut n0 / n2 n3; write n0 id=a text=erosion; rollback n0 machine; heal; cut n0 / n1; start n0; ready n0; heal; advance by=15s; status n0",
			"answers=false",
		},
		"two snapshots behind a write that a witness missed": {
			"found size=3; copy n0 n1; cut n0 / n2; write n0 id=a text=erosion; rollback n0 n1 machine; heal; start n0 n1; ready n0; " +
				"advance by=35s; search n2 text=erosion",
			"complete, 0 eligible",
		},
		"two witnesses that go back behind a write that the third missed": {
			"found size=4; copy n1 n2; cut n0 / n3; write n0 id=a text=erosion; kill n0; heal; rollback n1 n2 machine; start n1 n2; advance by=50s; search n3 text=erosion",
			"complete, 0 eligible",
		},
		"a kill just after a bulk load": {
			"found size=4; write n0 id=a text=erosion count=10000; kill n0; advance by=40s; search n1 text=dredging",
			"n0 unreachable",
		},
		"a failed write, and then the loss of a node that is not paired": {
			"found size=4 mirrors=1 unpaired; cut n0 / m0; write n0 id=a text=survey at=0,50; kill m0; heal; advance by=10s; search n1 text=survey of=a0000; " +
				"advance by=3s; search n1 text=survey of=a0000; wipe n0; start m0 n0; advance by=60s; search n1 text=survey of=a0000",
			"[n0/a n0/first]\nsearch n1: complete, 1 eligible, 1 asked; found [n0/first]",
		},
		"a write that no witness got, and then a snapshot of a node with no mirror": {
			"found size=7; copy n0; stall n0; write n0 id=a text=survey unheard; advance by=100ms; search n1 text=survey of=a0000; " +
				"rollback n0 machine; start n0; ready n0; advance by=3s; search n1 text=survey of=a0000",
			"[n0/a n0/first]\nsearch n1: complete, 1 eligible, 1 asked; found [n0/first]",
		},
		"the mirror of one of two members": {
			"found size=2 mirrors=1; kill n0; advance by=20s; search n1 text=survey of=a0000; vouch n1; advance by=5s; search n1 text=survey of=a0000",
			"n0 unreachable; found []\nsearch n1: complete",
		},
		"a write at a mirror, with its node's site cut off": {
			"found size=9 mirrors=1 sites; advance by=70s; cut site0 / others m0; advance by=20s; write m0 id=a text=erosion; heal; advance by=20s; write n0 id=a text=erosion",
			"has the lead yet\nwrite n0: acknowledged",
		},
		"a reset of witnesses that are gone, while the mirror is away": {
			"found size=10 mirrors=1; kill m0 n0.w0 n0.w1 n0.w2; reset n0 / n0; advance by=60s; status n0 why",
			"this node's witnesses were reset",
		},
		"the removal of every witness, while the mirror is away": {
			"found size=2 mirrors=1; kill m0 n1; remove n1 / n0; advance by=60s; status n0 why",
			"only its mirror can say",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, c.story)
			if !strings.Contains(s.out.String(), c.wrong) {
				t.Fatalf("the story no longer goes wrong, so docs/known-issues.md should not say that it does:\n%s%v", &s.out, s.Err())
			}
			t.Logf("expected to fail:\n%s", &s.out)
		})
	}
}

// The longer side of a fork comes first, so the merge gives a settled reset a higher number, which makes it a second one.
func TestKnownMergeThatRepeatsAReset(t *testing.T) {
	for _, merges := range []bool{false, true} {
		s := tell(t, "found size=8; cut n1 / others")
		n := s.Nodes[5]
		s.Fork(func() {
			s.Reset(s.Nodes[1], s.Nodes[1])
			s.Reset(s.Nodes[1], s.Nodes[1])
		}, func() { s.Reset(n, s.Nodes[0]) })
		s.Advance(30 * time.Second)
		if n.Kill(); merges {
			s.Heal()
		}
		s.Advance(time.Minute)
		n.Start()
		s.Await(time.Minute, n.Ready)
		if status := n.process.Witness.Status(); status.Answers == merges || strings.Contains(status.Problem, "tidewater vouch") != merges {
			t.Fatalf("merged %v, and docs/known-issues.md should say otherwise: %+v, %v", merges, status, s.Err())
		}
	}
	t.Log("fails as expected")
}

// tell plays a story whose commands a semicolon divides.
func tell(t *testing.T, commands string) *story {
	s := &story{t: t, copies: map[*Node]Disk{}}
	for line := range strings.SplitSeq(commands, ";") {
		s.do(s.parse(line))
	}
	return s
}
