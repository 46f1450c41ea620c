package gossip

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/summary/manifest"
)

func TestASecondMachineKeepsItsViewAndSpeaksForItsMemberWithoutTheNode(t *testing.T) {
	n := settled(t, 8, 1)
	first, others := n.nodes[0], n.nodes[1:]
	second := &node{net: n, id: first.id, ordinal: 1, disk: vfs.NewMem(), summary: vfs.NewMem(), chain: first.chain}
	n.second = second
	second.start()
	current := func() bool {
		return second.Heard() && !slices.ContainsFunc(others, func(a *node) bool {
			e := second.entry(a.id)
			return !e.Fresh(second.clock()) || e.Version != a.pub.Version()
		})
	}
	n.within(5*time.Second, "the second machine's view", current)
	n.run(10 * time.Second)
	checked := second.Stats().Signatures
	for _, a := range others {
		a.write(1)
	}
	n.run(10 * time.Second)
	if again := second.Stats().Signatures - checked; !current() || again != uint64(len(others)) {
		t.Fatalf("current: %v, after checking %d heads", current(), again)
	}

	second.Rest(true)
	n.run(5 * time.Second)
	received := second.Stats().MessagesReceived
	others[0].write(1)
	if n.run(2 * manifest.Lease); second.Stats().MessagesReceived != received {
		t.Fatal("a second machine that rests gets gossip")
	}
	second.Rest(false)
	n.within(5*time.Second, "its view after a rest", current)

	first.dead = true
	n.run(2 * manifest.Lease)
	second.pub.Start(first.incarnation + 1)
	n.within(5*time.Second, "the second machine's manifest", func() bool {
		return current() && !slices.ContainsFunc(others, func(a *node) bool {
			e := a.entry(first.id)
			return !e.Fresh(a.clock()) || e.Version != second.pub.Version()
		})
	})
}
