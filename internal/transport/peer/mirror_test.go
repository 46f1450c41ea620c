package peer

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestAMirrorIsLinkedWhileTheRosterHasItsKey(t *testing.T) {
	a := newAlliance(t, 2)
	node, id := start(t, a, 0), wire.NodeID(1).Machine(1)
	var mirrors []*testNode
	for n := range 2 {
		key, addr := a.MirrorKey("a0001", n), freeAddr(t)
		if err := node.store(a.Step(roster.Step{Action: roster.SetMirror, Archive: "a0001", Key: rostertest.Public(key), Addr: addr})); err != nil {
			t.Fatal(err)
		}
		a.Keys[1] = key
		mirrors = append(mirrors, startAt(t, a, 1, addr))
		node.await(t, id, wire.Up)
		node.reaches(t, mirrors[n])
		mirrors[n].reaches(t, node)
	}
	mirrors[0].await(t, 0, wire.Down)
	if mirrors[1].Self() != id || mirrors[1].ask(wire.NodeID(0).Machine(1), nil) {
		t.Errorf("the mirror is %d, or sends to a mirror that is in no roster", mirrors[1].Self())
	}
}
