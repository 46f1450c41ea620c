package sim

import (
	"strings"
	"testing"
)

// Each of these stories ends in a state that only an operator, or a machine's return, can end. They are expected to fail.
func TestKnownOutages(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ story, wrong string }{
		"a lost disk with no mirror": {
			"found size=4; wipe n0; start n0; advance by=2m; search n1 text=survey of=a0000",
			"n0 recovering",
		},
		"two of four members down": {
			"found size=4; kill n2 n3; advance by=20s; search n0 text=survey of=a0000",
			"n0 recovering",
		},
		"a down founder that was once alone": {
			"found size=1; admit n0 count=1; advance by=30s; admit n0 count=1; advance by=30s; admit n0 count=1; advance by=2m; kill n0; advance by=50s; search n1 text=dredging",
			"n0 unreachable",
		},
		"a large write while the mirror is away": {
			"found size=4 mirrors=1; kill m0; advance by=20s; write n0 id=a text=erosion count=12000",
			"at most 1 MiB",
		},
		"a write while an unpaired mirror is away": {
			"found size=4 mirrors=1 unpaired; kill m0; advance by=60s; write n0 id=a text=erosion",
			"mirror is not connected",
		},
		"an unpaired mirror that missed a refused write": {
			"found size=4 mirrors=1 unpaired; cut n0 / m0; write n0 id=a text=erosion; kill m0; heal; restart n0; advance by=20s; search n1 text=erosion of=a0000; " +
				"advance by=5s; search n1 text=erosion of=a0000; kill n0; start m0; advance by=60s; search n1 text=survey of=a0000; " +
				"wipe n0; start n0; advance by=60s; search n1 text=survey of=a0000",
			"[n0/a]\nsearch n1: partial, 1 eligible, 1 asked, n0 unreachable; found []\nsearch n1: complete, 1 eligible, 1 asked; found [n0/first]",
		},
		"a restart among three while another's mirror leads": {
			"found size=3 mirrors=1; kill n0; advance by=20s; write m0 id=a text=erosion; restart n1; status n1",
			"answers=false",
		},
		"a restart among three while another's node is down stops the third too": {
			"found size=3; kill n0; advance by=20s; restart n1; advance by=60s; search n2 text=survey of=a0002",
			"n2 recovering",
		},
		"a vouch among three leaves the down node's mirror silent": {
			"found size=3 mirrors=1; kill n0; advance by=20s; restart n1; advance by=20s; vouch n1; advance by=60s; search n2 text=survey of=a0000",
			"n0 unreachable",
		},
		"a write in doubt when its site is cut off": {
			"found size=9 mirrors=1 sites; advance by=70s; write n0 id=a text=erosion unheard; advance by=60ms; cut site0 / others m0; advance by=30s; search n1 text=erosion of=a0000",
			"n0 timeout",
		},
		"an unpaired node on a new machine after a crash": {
			"found size=1; crash n0; move n0; start n0; advance by=60s; status n0",
			"answers=false",
		},
		"the token of a write that was given up": {
			"found size=4; copy n0; write n0 id=a text=erosion; rollback n0; accept-loss n0; start n0; ready n0; advance by=60s; search n1 text=survey of=a0000 after",
			"n0 recovering",
		},
		"a return after a fork, while seven other members are still off": {
			"found size=30; advance by=30s; leave n2; advance by=80s; leave n2.x2 n2.x3 n2.x4 n2.x5 n2.x6 n2.x7 n2.x8; advance by=80s; fork n0 / n1; advance by=30s; start n2; advance by=60s; write n2 id=a text=erosion",
			"too few of this node's witnesses",
		},
		"members that were removed while they were cut off": {
			"found size=4; cut n0 / others; remove n1..n3 / n0; advance by=60s; write n1 id=a text=erosion",
			"write n1: acknowledged",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, c.story)
			if !strings.Contains(s.out.String(), c.wrong) {
				t.Fatalf("the story no longer goes wrong, so docs/known-issues.md should not say that it does:\n%s%v", &s.out, s.Err())
			}
		})
	}
}
