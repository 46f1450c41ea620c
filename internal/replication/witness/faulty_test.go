package witness

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
)

func TestAMirrorGetsNoLeaseForAnotherArchiveAndTellsNothing(t *testing.T) {
	net := newNet(t, 4)
	n, mirror := net.nodes[0], wire.NodeID(1).Machine(1)
	saves := n.Stats().Saves
	n.drops = func(wire.Kind, []byte) bool { return true }
	for _, kind := range []messageKind{tell, report, echo, addendum, receipt, inquiry, testimony} {
		m := message{kind: kind, about: 2, nonce: 7, asker: n.wards.nonce}
		m.stamps[claim] = net.nodes[1].signer.sign(claim, stamp{Major: 1 << 20})
		must(t, n.Receive(net.now, wire.ReturnAddress{Machine: mirror}, m.encode()))
	}
	n.Tick(net.now)
	if n.wards.ward(2).leases != (leases{}) || n.Stats().Saves != saves || !n.Status().Writes {
		t.Errorf("the leases are %v, after %d saves, and the status %+v", n.wards.ward(2).leases, n.Stats().Saves-saves, n.Status())
	}
}

func TestAnOwnerThatNamesEveryMemberCostsEachOneWard(t *testing.T) {
	net := newNet(t, 12)
	owner := net.nodes[0]
	owner.drops = func(wire.Kind, []byte) bool { return true }
	wards := make([]int, len(net.nodes))
	for i, n := range net.nodes {
		wards[i] = len(n.state.Wards)
	}
	for number := range uint64(20) {
		for _, n := range net.nodes[1:] {
			m := message{kind: tell, nonce: n.wards.nonce, confirmed: true}
			m.stamps[claim] = owner.signer.sign(claim, stamp{Major: 1<<20 + number})
			m.stamps[header] = owner.signer.sign(header, stamp{Major: pledge.First(0) + 100 + number, Tag: 3, Witnesses: []wire.NodeID{n.id}})
			must(t, n.Receive(net.now, wire.ReturnAddress{Machine: owner.id.FirstMachine()}, m.encode()))
		}
		net.run(20 * time.Millisecond)
	}
	for i, n := range net.nodes[1:] {
		if _, holds := n.standing.Holds(owner.id); !holds || len(n.state.Wards) > wards[i+1]+1 {
			t.Errorf("member %d went from %d wards to %d, and holds the owner: %v", n.id, wards[i+1], len(n.state.Wards), holds)
		}
		n.insist("record", 0, 0)
	}
}

// The node was reset in roster 3, which new stewards drop. They reset it again, under the same number.
func TestAStepIsNotSettledBecauseADroppedOneOfItsNumberWas(t *testing.T) {
	net := newNet(t, 5)
	n, a := net.nodes[0], net.alliance
	base, seed := a.Roster, a.Seed
	reopenWith := func(addr string) {
		a.Roster, a.Seed = base, seed
		a.Step(roster.Step{Action: roster.Move, Archive: "a0004", Addr: addr})
		a.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0000"})
		_ = n.data.Remove("roster")
		n.open()
	}
	reopenWith("dropped:1")
	n.pledges.settle(3)
	must(t, n.saveState())
	if n.open(); !n.pledges.admitted() {
		t.Fatal("a restart forgets that the reset is settled")
	}
	if reopenWith("kept:1"); n.pledges.admitted() {
		t.Error("a reset that no member stores passes for settled")
	}
}
