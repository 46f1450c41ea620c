package witness

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/testing/mutate"
)

// These tests have an instant network and no gossip. Package sim tests the protocol with all the rest of a node.

type testNet struct {
	t        testing.TB
	alliance *rostertest.Alliance
	nodes    []*testNode
	mu       sync.Mutex // held by run to change now, and by writers to read it
	now      clock.Instant
	rng      *rand.Rand
	// A test with goroutines sets these.
	clock clock.Clock
	loses func() bool
}

type testNode struct {
	*Witness
	net        *testNet
	id         wire.NodeID
	home, data *vfs.Mem
	standing   pledge.Standing
	setting    pledge.Kind
	publisher  *manifest.Publisher
	place      Place
	drops      func(wire.Kind, []byte) bool // which of its messages are lost
}

func (n *testNode) Start(incarnation uint64)  { n.publisher.Start(incarnation) }
func (n *testNode) Version() manifest.Version { return n.publisher.Version() }
func (n *testNode) Halt()                     { n.publisher.Halt() }

func (n *testNode) Path(wire.MachineID) wire.Path {
	return wire.Path{State: wire.Up, Offers: wire.Offered}
}

func (n *testNode) Addendum(now clock.Instant) (*manifest.Manifest, error) {
	return n.publisher.Addendum(now)
}

func (n *testNode) SetStanding(s pledge.Standing) {
	n.standing = s
	n.publisher.SetStanding(s)
}

func (n *testNode) Carry(to wire.MachineID, kind wire.Kind, body []byte) bool {
	lost := n.drops != nil && n.drops(kind, body) || n.net.loses != nil && n.net.loses()
	return lost || n.net.nodes[to].take(wire.ReturnAddress{Machine: n.id.FirstMachine()}, kind, body)
}

func (n *testNode) take(from wire.ReturnAddress, kind wire.Kind, body []byte) bool {
	if kind == wire.Witness {
		return n.Receive(n.net.read(), from, body) == nil
	}
	m, err := register.Decode(body)
	if err == nil && m.Kind == register.Report {
		n.cfg.Courier.Deliver(n.cfg.Register, from.Machine, m)
	} else if err == nil {
		n.ReceiveRegister(n.net.read(), from, m)
	}
	return err == nil
}

func (net *testNet) read() clock.Instant {
	if net.clock != nil {
		return net.clock()
	}
	return net.advance(0)
}

type noLink struct{ register.Link }

func (noLink) Up() bool { return false }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNet(t testing.TB, size int) *testNet { return newNetUnder(t, size, pledge.Manifest) }

func newNetUnder(t testing.TB, size int, setting pledge.Kind) *testNet {
	net := &testNet{t: t, alliance: rostertest.New(size, 1), rng: rand.New(rand.NewPCG(1, 1))}
	for id := range size {
		net.nodes = append(net.nodes, &testNode{net: net, id: wire.NodeID(id), home: vfs.NewMem(), data: vfs.NewMem(), setting: setting})
		net.nodes[id].open()
	}
	net.run(time.Second)
	return net
}

func (n *testNode) open() {
	net, nothing := n.net, func() {}
	st, err := store.Open(store.Config{FS: vfs.Sub(n.data, "store"), Archive: "a", Wake: nothing})
	must(net.t, err)
	n.publisher = manifest.OpenPublisher(manifest.Config{
		FS: vfs.Sub(n.data, "summary"), Key: net.alliance.Keys[n.id], Self: n.id, Alliance: net.alliance.Roster.Alliance(),
		Snapshot: func() manifest.Snapshot { return st.Snapshot() }, Entropy: rand.NewChaCha8([32]byte{}), Wake: nothing, WakeMaintain: nothing,
	}, net.now)
	chain := net.alliance.Chain(n.data)
	key := net.alliance.Keys[n.id]
	courier := NewCourier(n, wire.Over(n), chain.Current)
	machine, err := register.Open(register.Config{
		Archive: register.Archive{First: register.KeyOf(rostertest.Public(key))}, Key: key, Log: st, Changed: nothing, Clock: net.read,
		Process: net.rng.Uint64() | 1, Link: noLink{}, Witnesses: courier, Wake: func(register.Job) {},
	})
	must(net.t, err)
	n.Witness, err = Open(Config{
		Register: machine,
		Self:     n.id, Key: net.alliance.Keys[n.id], Chain: chain, Place: n.place, Setting: n.setting,
		Data: n.data, Home: n.home, Store: st, Courier: courier, View: view.New(chain.Current()), Net: wire.Over(n),
		Rand: rand.New(rand.NewPCG(net.rng.Uint64(), 0)), Wake: nothing, Changed: nothing, Announce: nothing,
		Relay: func(*manifest.Manifest) {},
	}, net.now)
	must(net.t, err)
}

func (net *testNet) advance(d time.Duration) clock.Instant {
	net.mu.Lock()
	defer net.mu.Unlock()
	if d > 0 {
		net.now = net.now.Add(d)
	}
	return net.now
}

func (net *testNet) run(d time.Duration) {
	for end := net.now.Mono + d; net.now.Mono < end; net.advance(10 * time.Millisecond) {
		for _, n := range net.nodes {
			n.Tick(net.now)
			n.cfg.Register.Run(register.Talking)
		}
	}
}

func (n *testNode) write(now clock.Instant, id string, lon, lat float64) error {
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":{"type":"Point","coordinates":[%g,%g]},`+
		`"properties":{"datetime":"2020-01-01T00:00:00Z"}}`, id, lon, lat))
	if err != nil {
		return err
	}
	release, err := n.Admit([]*record.Record{r}, false)
	if err != nil {
		return err
	}
	defer release()
	widened := n.publisher.Widen([]*record.Record{r})
	seq, err := n.cfg.Store.Apply([]store.Op{{ID: id, Record: r}})
	widened()
	if err != nil {
		return err
	}
	ticket, err := n.Committed(now, seq, func() {})
	for range 50 {
		if ticket == nil || err != nil {
			return err
		}
		if progress, _, err := ticket.Step(); progress == register.Done {
			return err
		}
		n.net.run(10 * time.Millisecond)
	}
	ticket.Abandon()
	return ErrUnwitnessed
}

// insist repeats a write until the pledge allows it.
func (n *testNode) insist(id string, lon, lat float64) {
	for range 20 {
		if err := n.write(n.net.now, id, lon, lat); !errors.Is(err, ErrPending) {
			must(n.net.t, err)
			return
		}
		n.net.run(10 * time.Millisecond)
	}
	n.net.t.Fatalf("the pledge never came to allow %s", id)
}

// Release 0.4.0 sends these under the pledge anything.
func TestAWitnessKeepsReportsOfUnwitnessedWritesWithoutASave(t *testing.T) {
	net := newNetUnder(t, 2, pledge.Anything)
	owner, witness := net.nodes[0], net.nodes[1]
	saves := witness.Stats().Saves
	for seq := range uint64(100) {
		written := owner.signer.sign(progress, stamp{Major: owner.incarnation, Minor: seq + 1, Tag: owner.claim.Tag})
		owner.Carry(1, wire.Witness, (&message{kind: report, stamps: [slots]stamp{claim: owner.claim, progress: written}}).encode())
		net.run(20 * time.Millisecond)
	}
	if more := witness.Stats().Saves - saves; more != 0 {
		t.Errorf("the reports caused %d saves", more)
	}
	witness.open()
	if heard := witness.state.Wards[0].Stamps[progress].Minor; heard != 100 {
		t.Errorf("after a restart the witness knows of write %d", heard)
	}
}

func TestForgedEchoIsIgnored(t *testing.T) {
	net := newNet(t, 3)
	n := net.nodes[0]
	for slot := range slots {
		m := message{kind: echo}
		m.stamps[slot] = net.nodes[1].signer.sign(slot, stamp{Major: 1 << 20, Minor: 9})
		net.nodes[1].Carry(0, wire.Witness, m.encode())
		net.run(10 * time.Millisecond)
	}
	if s := n.Status(); !s.Answers || !s.Writes || n.Stats().Forged != slots {
		t.Errorf("status %+v, stats %+v", s, n.Stats())
	}
}

func TestNewerProcessFencesOlder(t *testing.T) {
	net := newNet(t, 3)
	older := net.nodes[0]
	newer := &testNode{net: net, setting: older.setting, home: older.home.Clone(), data: older.data.Clone()}
	newer.open()
	net.nodes[0] = newer
	net.run(time.Second)
	net.nodes[0] = older
	if err := older.write(net.now, "late", 0, 0); err == nil {
		t.Error("the older process has acknowledged a write")
	}
	net.run(time.Second)
	if s := older.Status(); s.Answers || s.Writes || !strings.Contains(s.Problem, "newer process") {
		t.Errorf("the older process has status %+v", s)
	}
}

func TestFullDiskHoldsBackThePledge(t *testing.T) {
	net := newNet(t, 6)
	n := net.nodes[0]
	n.insist("first", 0, 0)
	net.run(time.Second)
	n.data.SetHook(func(_ vfs.Op, name string) error {
		if strings.HasPrefix(name, "store") {
			return nil
		}
		return syscall.ENOSPC
	})
	n.chooser.successors = new(n.state.Own.p.Witnesses[1:])
	net.run(time.Second)
	for range 3 {
		if err := n.write(net.now, "far", 50, 50); err == nil {
			t.Fatal("a write was acknowledged under a pledge that is not saved")
		}
		net.run(time.Second)
	}
	if s := n.Status(); !s.Answers || s.Writes || !strings.Contains(s.Problem, "cannot save") {
		t.Fatalf("status %+v", s)
	}
	n.data.SetHook(nil)
	net.run(time.Second)
	n.insist("far", 50, 50)
}

func TestLossWithGapsHoldsNoEarlierWrite(t *testing.T) {
	for _, gaps := range []bool{false, true} {
		net := newNet(t, 2)
		n := net.nodes[0]
		n.insist("first", 0, 0)
		incarnation := n.Status().Incarnation
		must(t, AcceptLoss(n.home, gaps, 0))
		n.open()
		if net.run(time.Second); !n.Status().Writes || n.Holds(incarnation, 1) == gaps {
			t.Errorf("gaps %v: status %+v, holds the write %v", gaps, n.Status(), n.Holds(incarnation, 1))
		}
	}
}

func TestLineage(t *testing.T) {
	l := lineage{{Incarnation: 2, Nonce: 7}, {Incarnation: 5, Nonce: 8, Start: 10, Loss: true}, {Incarnation: 6, Nonce: 9, Start: 20}}
	for p, want := range map[position]bool{
		{}: true, {5, 8, 20}: true, {6, 9, 25}: true,
		{2, 7, 15}: true, {3, 1, 30}: true, // given up
		{5, 8, 21}: false, {5, 1, 12}: false, {6, 9, 26}: false, {7, 1, 21}: false,
	} {
		if l.explains(p, 25) != want {
			t.Errorf("explains(%v) is %v", p, !want)
		}
	}
	if l.holds(5, 9, 25) || !l.holds(5, 10, 25) || !l.holds(5, 20, 25) || l.holds(5, 21, 25) {
		t.Error("an era holds the tokens from its start to its end, and no others")
	}
	if got := l.position(20); got != (position{5, 8, 20}) {
		t.Errorf("an era without writes moved the position to %v", got)
	}
}

func FuzzReceive(f *testing.F) {
	s := stamp{Major: 1 << 20, Witnesses: []wire.NodeID{0, 2}, Signature: make([]byte, 64)}
	for _, kind := range []messageKind{tell, report, echo, addendum, receipt, inquiry, testimony} {
		mutate.Add(f, (&message{kind: kind, stamps: [slots]stamp{s, s, s}, nonce: 1, about: 1, head: make([]byte, 70), have: []byte{}}).encode())
	}
	mutate.Add(f, (&message{kind: echo, dropped: rostertest.New(1, 2).Roster.Stewards}).encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		net := newNet(t, 2)
		net.nodes[1].Carry(0, wire.Witness, body)
		net.run(50 * time.Millisecond)
		net.nodes[0].open()
		if net.run(time.Second); !net.nodes[0].Status().Writes {
			t.Errorf("status %+v", net.nodes[0].Status())
		}
	})
}

func TestInALargeAllianceASampleStandsForHalfOfTheMembers(t *testing.T) {
	const size = 300
	net := &testNet{t: t, alliance: rostertest.New(size, 1), rng: rand.New(rand.NewPCG(1, 1))}
	n := &testNode{net: net, home: vfs.NewMem(), data: vfs.NewMem()}
	confirmedBy := func(ids []wire.NodeID) bool {
		n.open()
		for _, id := range ids {
			n.poller.noteRoster(clock.Instant{}, id, &message{roster: net.alliance.Roster.Version()})
		}
		need, _ := n.poller.unconfirmed(n.resumes())
		return need == 0
	}
	sample, mutual := drawSample(net.alliance.Roster, 0), 0
	var others, rest []wire.NodeID
	for id := wire.NodeID(1); id < size; id++ {
		if others = append(others, id); !slices.Contains(sample, id) {
			rest = append(rest, id)
		} else if slices.Contains(drawSample(net.alliance.Roster, id), 0) {
			mutual++
		}
	}
	if !confirmedBy(sample[:sampleNeeds]) || confirmedBy(sample[:sampleNeeds-1]) || !confirmedBy(rest[:size/2]) || mutual < sampleSize*3/4 {
		t.Errorf("the sample is %v, and %d of them draw this node", sample, mutual)
	}
	for range 50 {
		if confirmedBy(others[:size/2-1]) {
			t.Fatalf("fewer than half confirmed the roster: %v", others[:size/2-1])
		}
		net.rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	}
}

func TestALoneNodeWaitsToBeDialled(t *testing.T) {
	net := newNet(t, 1)
	n := net.nodes[0]
	n.open()
	if net.run(loneWait - 100*time.Millisecond); n.Status().Answers {
		t.Errorf("it has not waited: %+v", n.Status())
	}
	if net.run(200 * time.Millisecond); !n.Status().Answers || !n.Status().Writes {
		t.Errorf("after the wait it is %+v", n.Status())
	}
}

func TestAMachineThatGoesBackWithinOneTickShowsNoLowerIncarnation(t *testing.T) {
	net := newNet(t, 1)
	net.now.Wall = (register.FirstTick + 1000*register.TickSeconds) * 1e6
	n := net.nodes[0]
	home, data := n.home.Clone(), n.data.Clone()
	for range 3 {
		n.open()
		before := n.Status().Incarnation
		for !n.ShowsVersion(net.now) {
			net.run(10 * time.Millisecond)
		}
		n.home, n.data = home.Clone(), data.Clone()
		if n.open(); n.Status().Incarnation <= before {
			t.Fatalf("incarnation %d was shown, and is followed by %d", before, n.Status().Incarnation)
		}
		n.home, n.data = home.Clone(), data.Clone()
		net.run(1300 * time.Millisecond)
	}
}

func TestAMemberThatGoesBackWithItsClockShowsNoVersionBeforeItsWitnessesHaveAnswered(t *testing.T) {
	net := newNet(t, 3)
	n := net.nodes[0]
	home, data := n.home.Clone(), n.data.Clone()
	net.now.Wall = (register.FirstTick + 1000*register.TickSeconds) * 1e6
	n.open()
	net.run(time.Second)
	before := n.Status().Incarnation
	n.home, n.data, net.now.Wall = home, data, (register.FirstTick+10*register.TickSeconds)*1e6-1
	n.drops = func(wire.Kind, []byte) bool { return true }
	n.open()
	for step := 0; !n.ShowsVersion(net.now); step++ {
		if net.run(100 * time.Millisecond); step == 10 {
			n.drops = nil
		}
	}
	if n.Status().Incarnation <= before {
		t.Errorf("incarnation %d is followed by %d", before, n.Status().Incarnation)
	}
}

func TestASnapshotWithItsClockSetBackKeepsItsVersionRising(t *testing.T) {
	net := newNet(t, 1)
	n := net.nodes[0]
	home, data := n.home.Clone(), n.data.Clone()
	net.now.Wall = (register.FirstTick + 1000*register.TickSeconds) * 1e6
	n.open()
	before := n.Status().Incarnation
	n.home, n.data, net.now.Wall = home, data, register.FirstTick*1e6
	if n.open(); n.Status().Incarnation > before {
		t.Fatal("the version no longer dips, so docs/known-issues.md should not say that it does")
	}
	t.Logf("expected to fail: incarnation %d is followed by %d", before, n.Status().Incarnation)
}

func TestAMemberThatDropsALongerRosterConfirmsTheNodes(t *testing.T) {
	n := newNet(t, 3).nodes[0]
	n.poller.noteRoster(clock.Instant{}, 1, &message{roster: 5<<32 | 7})
	if n.poller.noteRoster(clock.Instant{}, 1, &message{roster: n.member.roster.Version()}); n.poller.showed(1) != n.member.roster.Number {
		t.Errorf("it is taken to show roster %d", n.poller.showed(1))
	}
}

func TestAPledgeFromAResetThatWasDroppedIsTakenUp(t *testing.T) {
	net := newNet(t, 5)
	n := net.nodes[0]
	old := n.data.Clone()
	n.state.Own.p = &pledge.Pledge{Number: pledge.First(6), Witnesses: n.state.Own.p.Witnesses}
	n.signHeader(net.now)
	net.run(2 * time.Second)
	n.data = old
	must(t, AcceptLoss(n.home, false, 0))
	n.open()
	if net.run(3 * time.Second); !n.Status().Writes || n.state.Own.p.Number <= pledge.First(6) {
		t.Errorf("with pledge %d it is %+v", n.state.Own.p.Number, n.Status())
	}
}

func TestAnUnwitnessedWriteIsInTheMarkAfterALossOfPower(t *testing.T) {
	n := newNet(t, 1).nodes[0]
	n.net.run(loneWait)
	n.insist("first", 0, 0)
	n.net.run(time.Second)
	n.insist("second", 0, 0)
	for seed := range uint64(16) {
		if a, err := ReadAcknowledged(n.home.Crash(seed)); err != nil || a.Seq() != 2 {
			t.Fatalf("seed %d: the mark has write %d: %v", seed, a.Seq(), err)
		}
	}
}
