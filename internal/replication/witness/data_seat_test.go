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

func (net *testNet) wantWrites(after string) {
	net.t.Helper()
	net.run(2 * time.Second)
	for _, n := range net.nodes {
		if s := n.Status(); !s.Writes || n.Stats().Forged != 0 {
			net.t.Fatalf("after %s, node %d has %+v, %+v", after, n.id, s, n.Stats())
		}
	}
}

// saveAsFormat1 rewrites a stopped node's state as release 0.2.0 had it, with stamps that name no alliance.
func (n *testNode) saveAsFormat1() {
	s := n.state
	for _, d := range s.Wards {
		for slot, held := range d.Stamps {
			if held.exists() {
				d.Stamps[slot] = signer{n.net.alliance.Keys[d.Owner], unboundContext}.sign(slot, held)
			}
		}
	}
	must(n.net.t, n.data.Remove(heardFile))
	must(n.net.t, updateNotes(n.home, func(n *notes) { n.WitnessedIn = roster.Digest{} }))
	must(n.net.t, vfs.SaveCBOR(n.data, StateFile, 1, stateFormat1{
		Generation: s.Generation, Lineage: s.Lineage, Settled: s.Settled, Own: s.Own, Pending: s.Pending, Before: s.Before, Wards: s.Wards,
	}))
}

func TestAWitnessSyncsOnlyWhatItsOwnerSignedForThisAlliance(t *testing.T) {
	net := newNet(t, 3)
	faulty, witness := net.nodes[1], net.nodes[0]
	saves := witness.Stats().Saves
	signers := []signer{
		{net.alliance.Keys[2], faulty.signer.context}, {faulty.cfg.Key, contextOf(roster.Digest{1})}, {faulty.cfg.Key, unboundContext},
	}
	for _, by := range signers {
		for slot := range slots {
			m := message{kind: tell, stamps: [slots]stamp{claim: faulty.claim}}
			m.stamps[slot] = by.sign(slot, stamp{Major: 1 << 20})
			faulty.Carry(0, wire.Witness, m.encode())
			net.run(10 * time.Millisecond)
		}
	}
	if s := witness.Stats(); s.Saves != saves || s.Forged != uint64(len(signers)*slots) {
		t.Errorf("after %d saves: %+v", saves, s)
	}
}

func TestAStampFromAnotherAllianceStopsNobody(t *testing.T) {
	net := newNet(t, 3)
	n := net.nodes[0]
	n.open()
	net.run(time.Second)
	for _, context := range []string{contextOf(roster.Digest{1}), unboundContext} {
		for slot := range slots {
			m := message{kind: echo}
			m.stamps[slot] = signer{n.cfg.Key, context}.sign(slot, stamp{Major: 1 << 20, Minor: 9})
			net.nodes[1].Carry(0, wire.Witness, m.encode())
			if net.run(10 * time.Millisecond); !n.Status().Writes {
				t.Fatalf("slot %d under %q: %+v", slot, context, n.Status())
			}
		}
	}
}

func TestStampsOfAnEarlierReleaseStillShowALoss(t *testing.T) {
	net := newNet(t, 3)
	n := net.nodes[0]
	n.insist("first", 0, 0)
	net.run(time.Second)
	for _, other := range net.nodes {
		other.saveAsFormat1()
		other.open()
	}
	home, data := n.home, n.data
	n.home, n.data = vfs.NewMem(), vfs.NewMem()
	n.open()
	if net.run(time.Second); !strings.Contains(n.Status().Problem, "is empty") {
		t.Errorf("on an empty machine: %+v", n.Status())
	}
	n.home, n.data = home, data
	for range 2 {
		n.open()
		net.wantWrites("the upgrade")
	}
}

func TestAnOldCopyStopsNoRunningProcess(t *testing.T) {
	net := newNet(t, 3)
	good := net.nodes[0]
	old := &testNode{net: net, home: good.home.Clone(), data: good.data.Clone()}
	good.insist("later", 0, 0)
	net.run(time.Minute)
	old.open()
	net.nodes[0] = old
	net.run(time.Second)
	net.nodes[0] = good
	good.insist("last", 0, 0)
	if net.wantWrites("the old copy's start"); !strings.Contains(old.Status().Problem, "is empty") {
		t.Errorf("the old copy has %+v", old.Status())
	}
}

func TestADamagedStateFileIsNamed(t *testing.T) {
	net := newNet(t, 3)
	n := net.nodes[0]
	n.insist("first", 0, 0)
	must(t, n.data.FlipBit(StateFile, 100))
	must(t, n.data.FlipBit(spareFile, 100))
	for range 2 {
		n.open()
		if net.run(2 * time.Second); n.Status().Answers || !strings.Contains(n.Status().Problem, "`witness` was damaged") {
			t.Fatalf("%+v", n.Status())
		}
	}
}

func TestDataOfAnotherKeyNeedsAcceptLoss(t *testing.T) {
	for name, prepare := range map[string]func(*testNode){
		"as it is":        func(*testNode) {},
		"of format 1":     (*testNode).saveAsFormat1,
		"with no pledges": func(n *testNode) { must(t, n.data.Remove(StateFile)) },
	} {
		net := newNet(t, 3)
		a, old := net.alliance, net.nodes[2]
		old.insist("first", 0, 0)
		incarnation := old.Status().Incarnation
		prepare(old)
		a.Step(roster.Step{Action: roster.Remove, Archive: "a0002"})
		a.Keys = append(a.Keys, rostertest.New(1, 2).Keys[0])
		a.Step(roster.Step{Action: roster.Admit, Archive: "a0002", Key: rostertest.Public(a.Keys[3]), Addr: "h:1"})
		n := &testNode{net: net, id: 3, home: vfs.NewMem(), data: old.data.Clone()}
		net.nodes = append(net.nodes, n)
		for range 2 {
			for _, other := range net.nodes {
				other.open()
			}
			if net.run(2 * time.Second); n.Status().Answers || !strings.Contains(n.Status().Problem, "another key") {
				t.Fatalf("%s: %+v", name, n.Status())
			}
		}
		must(t, AcceptLoss(n.home, false, 0))
		for range 2 {
			n.open()
			if net.run(2 * time.Second); !n.Status().Writes || n.Holds(incarnation, 1) && n.Status().Incarnation != incarnation {
				t.Fatalf("%s, after accept-loss: %+v", name, n.Status())
			}
		}
	}
}

func TestANewCharterKeepsKeysAndRecords(t *testing.T) {
	for _, format1 := range []bool{false, true} {
		net := newNet(t, 7)
		for _, n := range net.nodes {
			n.insist("first", 0, 0)
		}
		net.run(time.Second)
		// The last three go on, under other IDs.
		a := net.alliance
		charter := roster.Charter{Name: "anew", Stewards: a.Roster.Stewards, Founders: a.Founders()[4:]}
		entry, err := charter.Sign(a.Steward)
		must(t, err)
		if net.nodes = net.nodes[4:]; format1 {
			for _, n := range net.nodes {
				n.saveAsFormat1()
			}
		}
		a.Keys, a.Seed = a.Keys[4:], roster.EncodeFile(entry)
		a.Roster = a.Chain(vfs.NewMem()).Current()
		for id, n := range net.nodes {
			n.id = wire.NodeID(id)
			n.open()
		}
		for _, n := range net.nodes {
			if !format1 { // which names no charter
				n.wantsVouch("another charter")
			}
		}
		net.wantWrites("a new charter")
		for _, n := range net.nodes {
			if n.insist("second", 50, 50); n.cfg.Store.Seq() != 2 {
				t.Errorf("node %d is at write %d", n.id, n.cfg.Store.Seq())
			}
		}
	}
}

func TestANewCharterNeedsVouchEvenWithEmptiedData(t *testing.T) {
	net := newNet(t, 3)
	wrote, a := net.nodes[0], net.alliance
	wrote.insist("first", 0, 0)
	net.run(time.Second)
	charter := roster.Charter{Name: "anew", Stewards: a.Roster.Stewards, Founders: a.Founders()}
	entry, err := charter.Sign(a.Steward)
	must(t, err)
	a.Seed = roster.EncodeFile(entry)
	a.Roster = a.Chain(vfs.NewMem()).Current()
	for _, n := range net.nodes {
		n.data = vfs.NewMem()
		n.open()
	}
	net.run(time.Second)
	must(t, AcceptLoss(wrote.home, false, 0))
	for _, n := range net.nodes {
		n.wantsVouch("another charter")
	}
}

func TestAMemberThatMayBringRecordsIsNeverListedAsEmpty(t *testing.T) {
	for _, c := range []struct {
		name     string
		member   roster.Member
		reseated bool
		listed   bool
	}{
		{"a newcomer", roster.Member{Admitted: 2}, false, true},
		{"a founder", roster.Member{Admitted: 1}, false, false},
		{"a newcomer across a fork", roster.Member{Admitted: 2, Contested: true}, false, false},
		{"a newcomer that has run elsewhere", roster.Member{Admitted: 2, Used: true}, false, false},
		{"a newcomer after a new charter", roster.Member{Admitted: 2}, true, false},
	} {
		net := newNet(t, 3)
		n := net.nodes[0]
		n.state.Reseated, n.member.roster.Members[2].Admitted, n.member.roster.Members[2].Contested = c.reseated, c.member.Admitted, c.member.Contested
		n.member.roster.Members[2].Used = c.member.Used
		*n.wards.ward(2) = ward{Owner: 2, confirmed: true, current: true}
		n.wards.nextLook = 0
		if n.wards.lookAtWards(net.now); n.wards.ward(2).listed != c.listed {
			t.Errorf("%s: listed is %v", c.name, !c.listed)
		}
	}
}

func TestMessagesOfALaterReleaseAreSkipped(t *testing.T) {
	net := newNet(t, 2)
	poll := (&message{kind: tell, asker: 7}).encode()
	if m, err := decode(wire.AppendBlob(poll, 99*wire.Field|wire.Blob, "more")); err != nil || m.asker != 7 {
		t.Errorf("with a further field: %+v, %v", m, err)
	}
	for _, body := range [][]byte{wire.AppendUint(nil, tagKind, 256), wire.AppendUint(poll, 99*wire.Field|wire.Required, 1)} {
		if err := net.nodes[0].Receive(net.now, wire.ReturnAddress{Machine: 1}, body); err != nil || len(net.nodes[0].inbox.take()) > 0 {
			t.Errorf("%x was taken in, or gave %v", body, err)
		}
	}
}

func TestAWardDoesNotPassToTheNextHolderOfItsID(t *testing.T) {
	net := newNet(t, 2)
	a, before := net.alliance, *net.alliance
	a.Admit("h:1")
	net.nodes = append(net.nodes, &testNode{net: net, id: 2, home: vfs.NewMem(), data: vfs.NewMem()})
	for _, n := range net.nodes {
		n.open()
	}
	net.wantWrites("the admission")
	net.nodes[2].insist("first", 0, 0)
	net.run(time.Second)

	// New stewards drop that admission, and make another while the nodes run.
	*a, net.nodes = before, net.nodes[:2]
	for _, n := range net.nodes {
		n.open()
	}
	a.Keys = append(a.Keys, rostertest.New(1, 2).Keys[0])
	entry := a.Step(roster.Step{Action: roster.Admit, Archive: "other", Key: rostertest.Public(a.Keys[2]), Addr: "h:1"})
	for _, n := range net.nodes {
		_, err := n.cfg.Chain.Extend(entry)
		must(t, err)
	}
	net.nodes = append(net.nodes, &testNode{net: net, id: 2, home: vfs.NewMem(), data: vfs.NewMem()})
	net.nodes[2].open()
	net.wantWrites("another admission")
}
