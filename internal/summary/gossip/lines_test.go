package gossip

import (
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

// In each of these, the node of member 0 is weak.
var weakLines = map[string]func(from, to wire.MachineID) wire.Path{
	"thin": func(from, to wire.MachineID) wire.Path {
		if from == 0 && to == 0 {
			return wire.Path{State: wire.Up, Rate: 30_000}
		}
		return wire.Path{State: wire.Up}
	},
	"remote": func(from, to wire.MachineID) wire.Path {
		if from != to && (from == 0 || to == 0) {
			return wire.Path{State: wire.Up, RTT: 700 * time.Millisecond}
		}
		return wire.Path{State: wire.Up}
	},
}

func TestANodeOnAWeakLinePassesOnNoNewsEvenToItsMirror(t *testing.T) {
	sent := func(path func(from, to wire.MachineID) wire.Path) uint64 {
		n := settled(t, 20, 1)
		weak := n.nodes[0]
		n.path, n.second = path, &node{net: n, ordinal: 1, disk: vfs.NewMem(), summary: vfs.NewMem(), chain: weak.chain}
		n.second.start()
		n.run(time.Minute)
		before := weak.Stats().BytesSent
		for range 20 {
			for _, a := range n.nodes[1:] {
				a.write(1)
			}
			n.throughout(2*time.Second, "all are fresh", n.fresh)
		}
		bytes := weak.Stats().BytesSent - before
		weak.write(1)
		n.within(5*time.Second, "the weak node's own version", func() bool { return n.nodes[7].entry(0).Version == weak.pub.Version() })
		return bytes
	}
	usual := sent(nil)
	for name, path := range weakLines {
		if got := sent(path); got > usual/10 {
			t.Errorf("a %s node sent %d bytes, and on a good line %d", name, got, usual)
		}
	}
}

func TestAWeakNodeStillJoinsThoseThatHaveNoOtherWay(t *testing.T) {
	for _, path := range weakLines {
		n := settled(t, 5, 1)
		n.path = path
		n.run(time.Minute)
		n.tamper = func(from, to wire.NodeID, body []byte) []byte {
			if from != 0 && to != 0 && (from == 1 || to == 1) {
				return nil
			}
			return body
		}
		n.throughout(3*manifest.Lease, "all are fresh", n.fresh)
	}
}

func TestNeighboursAreChosenThatNeedNoRelay(t *testing.T) {
	n := settled(t, 20, 1)
	n.path = func(from, to wire.MachineID) wire.Path {
		return wire.Path{State: wire.Up, Relayed: from%2 == 0 && to%2 == 0}
	}
	n.throughout(2*manifest.Lease, "all are fresh", n.fresh)
	for _, a := range n.nodes {
		for _, l := range a.links {
			if a.Path(l.id).Relayed {
				t.Errorf("%d gossips with %d", a.id, l.id)
			}
		}
	}
}
