package witness

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

// join starts a node whose admission is in the alliance's roster file, and restarts the others with that.
func (net *testNet) join() *testNode {
	n := &testNode{net: net, id: wire.NodeID(len(net.nodes)), home: vfs.NewMem(), data: vfs.NewMem()}
	net.nodes = append(net.nodes, n)
	for _, other := range net.nodes {
		other.open()
	}
	net.run(5 * time.Second)
	return n
}

func TestAFounderThatLosesItsRosterDoesNotRunAlone(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		net := newNet(t, 1)
		a, founder, alone := net.alliance, net.nodes[0], *net.alliance
		a.Admit("h:1")
		net.join()
		net.wantWrites("an admission")
		if takeover {
			alone.Step(roster.Step{Action: roster.SetStewards, Stewards: alone.Roster.Stewards})
		}
		must(t, vfs.WriteFile(founder.home, roster.FileName, alone.Seed))
		must(t, founder.Close())
		net.alliance, net.nodes = &alone, net.nodes[:1]
		for _, word := range []string{"", "", "vouch", "accept-loss"} { // which say nothing of the roster
			if word == "accept-loss" {
				must(t, AcceptLoss(founder.home, false, 0))
			}
			if founder.open(); word == "vouch" {
				must(t, Vouch(founder.home))
			}
			net.run(15 * time.Second)
			if s := founder.Status(); s.Answers != takeover || s.Writes != takeover || !takeover && !strings.Contains(s.Problem, "never had") {
				t.Fatalf("takeover %v: %+v", takeover, s)
			}
		}
	}
}

func TestTheNodeThatAMergeKeepsOfTwoNamesakesWaitsUnlessItHadSettled(t *testing.T) {
	for _, settled := range []bool{false, true} {
		net := newNet(t, 3)
		a, other := net.alliance, *net.alliance
		other.Step(roster.Step{Action: roster.Admit, Archive: "a0003", Key: rostertest.Public(rostertest.New(1, 2).Keys[0]), Addr: "h:2"})
		a.Admit("h:1")
		a.Step(roster.Step{Action: roster.Move, Archive: "a0000", Addr: "h:3"}) // the longer side comes first
		if settled {
			net.join()
			net.wantWrites("its admission")
		}
		a.Merge(other.Roster)
		if a.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0003"}); settled { // which is then all that it waits for
			for _, n := range net.nodes[:3] {
				n.open()
			}
			net.nodes[3].open()
			net.run(5 * time.Second)
		} else {
			net.join()
		}
		if s := net.nodes[3].Status(); s.Answers || strings.Contains(s.Problem, "under this name") == settled || settled && !strings.Contains(s.Problem, "were reset") {
			t.Errorf("settled %v: %+v", settled, s)
		}
	}
}
