package gossip

import (
	"reflect"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/released"
	"tidewater/internal/summary/view"
)

// asReleased hides the format in the frames to and from a node, which then sends and signs what 0.3.0 would.
func (n *network) asReleased(a *node) {
	n.tamper = func(from, to wire.NodeID, body []byte) []byte {
		if from != a.id && to != a.id || body[0] != msgFrame {
			return body
		}
		r := wire.NewReader(body[1:])
		h, _ := readHeader(&r)
		h.format = 0
		out := append(h.append(nil, msgFrame), body[len(body)-r.Len():]...)
		for it := (item{}); r.Len() > 0; {
			it.read(&r, 0)
			if head, err := manifest.ReadAuthenticated(it.head); h.flags&flagShort != 0 || it.kind == itemVersion && (err != nil || !head.ReleasedCanCheck()) {
				n.t.Fatalf("node %d sent node %d what 0.3.0 cannot read", from, to)
			}
		}
		return out
	}
}

// convergedIn returns a test of whether every running node is known by a head of the released form, or else of another.
func (n *network) convergedIn(releasedForm bool) func() bool {
	return func() bool {
		return n.converged() && n.everyPair(func(_, _ *node, e *view.Entry) bool { return e.Manifest.ReleasedCanCheck() == releasedForm })
	}
}

func TestOwnersSignTheReleasedFormOnlyWhileAMemberNeedsIt(t *testing.T) {
	n := newNetwork(t, 20, 1)
	old := n.nodes[0]
	for _, a := range n.nodes[1:] {
		a.start()
	}
	n.within(5*time.Second, "the switch of a new alliance", n.convergedIn(false))

	n.asReleased(old)
	old.start()
	old.pub.Halt()
	n.within(10*time.Second, "going back for a member that signs nothing", func() bool {
		return n.everyPair(func(planner, owner *node, e *view.Entry) bool { return owner == old || e.Fresh(planner.clock()) })
	})
	old.pub.Start(old.incarnation)
	n.nodes[1].start()
	n.within(5*time.Second, "a restart", n.convergedIn(true))
	n.throughout(2*manifest.Lease, "all stay with the released form", n.convergedIn(true))

	old.dead = true
	n.run(released.Patience - manifest.Lease)
	if !n.convergedIn(true)() {
		t.Error("they switched without waiting for a silent member")
	}
	n.within(2*manifest.Lease, "the switch without a silent member", n.convergedIn(false))
	old.start()
	n.within(10*time.Second, "going back", n.convergedIn(true))

	n.tamper = nil
	old.start()
	n.within(10*time.Second, "the switch after the last upgrade", n.convergedIn(false))
}

func FuzzItems(f *testing.F) {
	for kind := range itemBeatNotice + 1 {
		it := item{kind: kind, hops: 3, origin: 20, check: 9, version: 7, beat: manifest.Beat{Index: 2}, age: time.Second, head: []byte("head")}
		f.Add(it.append(nil, flagShort, 0), true)
		f.Add(it.append(nil, 0, 0), false)
	}
	f.Fuzz(func(t *testing.T, b []byte, short bool) {
		flags := map[bool]byte{true: flagShort}[short]
		var first, second item
		r := wire.NewReader(b)
		if first.read(&r, flags); r.Err() != nil || first.kind == itemLater {
			return
		}
		r = wire.NewReader(first.append(nil, flags, 0))
		if second.read(&r, flags); r.Done() != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v is passed on as %+v", first, second)
		}
	})
}

func TestAReleasedMemberThatStartsGetsTheLastManifestThatItCanCheck(t *testing.T) {
	n := newNetwork(t, 8, 1)
	first, old := n.nodes[0], n.nodes[7]
	n.asReleased(old)
	n.startAll()
	n.within(10*time.Second, "the start", n.convergedIn(true))
	second := &node{net: n, id: first.id, ordinal: 1, disk: vfs.NewMem(), summary: vfs.NewMem(), chain: first.chain}
	n.second, first.dead = second, true
	second.start()
	second.pub.Start(first.incarnation + 1)
	n.run(2 * manifest.Lease)
	old.start()
	n.run(10 * time.Second)
	if e := old.entry(first.id); e.Version != first.pub.Version() || e.Fresh(old.clock()) || n.nodes[1].entry(first.id).Version != second.pub.Version() {
		t.Errorf("it holds %+v", e)
	}
}
