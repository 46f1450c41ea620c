package witness

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
)

// wantsVouch requires that the node waits for this reason however often it starts, and no more once it is vouched for.
func (n *testNode) wantsVouch(why string) {
	t := n.net.t
	t.Helper()
	for range 2 {
		n.open()
		n.net.run(3 * time.Second)
		if s := n.Status(); s.Answers || s.Writes || !strings.Contains(s.Problem, why) {
			t.Fatalf("node %d should wait, since %q: %+v", n.id, why, s)
		}
	}
	must(t, Vouch(n.home))
	n.net.run(2 * time.Second)
	must(t, n.Close())
	n.open()
	if n.net.run(3 * time.Second); !n.Status().Writes {
		t.Fatalf("node %d, after vouch and a restart: %+v", n.id, n.Status())
	}
}

func TestAFolderThatWroteUnwitnessedWaitsOnceForItsOperator(t *testing.T) {
	for _, setting := range []pledge.Kind{pledge.Anything, pledge.Manifest} {
		n := newNetUnder(t, 3, pledge.Anything).nodes[0]
		n.insist("first", 0, 0)
		must(t, vfs.WriteFile(n.home, originalFile, []byte("\n\n"+n.member.self().Addr()+"\nfalse\n0\n0"))) // as release 0.4.0 has it
		n.setting = setting
		if n.wantsVouch("an earlier release"); n.cfg.Store.Seq() != 1 || n.state.Own.p.Kind != pledge.Anything {
			t.Errorf("set to %v, it has write %d and pledges %v", setting, n.cfg.Store.Seq(), n.state.Own.p.Kind)
		}
	}
}

func TestAFolderThatCountedNoRemovalsHasSeenNone(t *testing.T) {
	net := newNet(t, 1)
	net.run(loneWait)
	must(t, removeFiles(net.nodes[0].home, notesFile)) // as before release 0.3.0
	net.alliance.Admit("h:1")
	net.alliance.Step(roster.Step{Action: roster.Remove, Archive: "a0001"})
	net.nodes[0].wantsVouch("was removed meanwhile")
}
