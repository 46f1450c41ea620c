package roster_test

import (
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

// withNoAddress returns five members, of which the first two have no address.
func withNoAddress() *rostertest.Alliance {
	a := rostertest.New(5, 1)
	for _, m := range a.Roster.Members[:2] {
		a.Step(roster.Step{Action: roster.Move, Archive: m.Archive, Addr: roster.NoAddr(m.Key)})
	}
	return a
}

func TestMembersWithNoAddressMayShareAClock(t *testing.T) {
	r, first, second := withNoAddress().Roster, wire.NodeID(0).FirstMachine(), wire.NodeID(1).FirstMachine()
	for self, want := range map[wire.NodeID][]roster.Clock{0: {0, 0, 1, 2, 3}, 2: {1, 1, 0, 2, 3}} {
		if got := r.Clocks(self.FirstMachine()); !slices.Equal(got, want) {
			t.Errorf("member %d counts the clocks %v", self, got)
		}
	}
	if r.Apart(first, second) || r.Beside(first, &r.Members[1]) {
		t.Error("the roster claims to know where two members with no address are")
	}
}

func TestAHostedMirrorHasItsHostsClock(t *testing.T) {
	for host := 1; host < 5; host++ {
		a := withNoAddress()
		key, hosts := rostertest.Public(a.MirrorKey("a0000", 0)), a.Roster.Members[host].ID.FirstMachine()
		a.Step(roster.Step{Action: roster.SetMirror, Archive: "a0000", Key: key, Addr: roster.HostedAddr(key, a.Roster.Members[host].Key)})
		r, mirror := a.Roster, a.Roster.Members[0].Mirror().ID
		if got := r.Clocks(mirror); !slices.Equal(got, r.Clocks(hosts)) || r.Apart(mirror, hosts) {
			t.Errorf("at member %d, the mirror counts the clocks %v", host, got)
		}
	}
}
