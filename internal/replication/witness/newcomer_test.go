package witness

import (
	"strings"
	"testing"

	"tidewater/internal/membership/roster/rostertest"
)

func TestABindingRefusesAnotherAllianceAndAnotherNodesData(t *testing.T) {
	net := newNet(t, 3)
	net.nodes[0].insist("first", 0, 0)
	net.alliance.Admit("h:1")
	net.join()
	n := net.nodes[3]
	must(t, Bind(n.home, rostertest.New(1, 2).Roster.AllianceID()))
	if err := n.binding.open(&n.member, n.state.Writer); err == nil || !strings.Contains(err.Error(), "was made to join") {
		t.Errorf("in another alliance: %v", err)
	}
	must(t, Bind(n.home, n.member.roster.AllianceID()))
	must(t, n.binding.open(&n.member, n.state.Writer))
	n.cfg.Store, n.state.Writer = net.nodes[0].cfg.Store, net.nodes[0].state.Writer
	if err := n.binding.open(&n.member, n.state.Writer); err == nil || !strings.Contains(err.Error(), "admitted as empty") {
		t.Errorf("with another node's data: %v", err)
	}
}
