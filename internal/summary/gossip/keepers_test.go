package gossip

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// electing returns a network of four groups of seven, whose members keep nothing but their duties.
func electing(t *testing.T) *network {
	t.Parallel()
	n := stocked(t, 28, 0, func(i int) int { return 3000 * max(1-i/2, 0) })
	n.run(10 * time.Second)
	return n
}

func (a *node) role() manifest.Role { return a.keeper.Keeping().Role }

// lastGroup returns the running members of the last group that have a role. The owners of layers are in other groups.
func (n *network) lastGroup(role manifest.Role) []*node {
	return slices.DeleteFunc(n.running(), func(a *node) bool { return manifest.Group(a.id, 4) != 3 || a.role() != role })
}

// keptBy reports whether so many of the last group keep, all know which, and those hold their duties.
func (n *network) keptBy(count int) func() bool {
	return func() bool {
		keepers, owner := n.lastGroup(manifest.Keeps), n.nodes[0]
		return len(keepers) == count && len(n.lastGroup(manifest.Learns)) == 0 &&
			!slices.ContainsFunc(keepers, func(a *node) bool { return !a.holds(owner, a.duties(owner)) }) &&
			n.everyPair(func(_, owner *node, e *view.Entry) bool { return e.Keeping.Role == owner.role() })
	}
}

// staysWith checks that some nodes, and no others, go on keeping.
func (n *network) staysWith(keepers []*node, d time.Duration) {
	n.t.Helper()
	n.throughout(d, "the keepers stay", func() bool {
		return slices.Equal(n.lastGroup(manifest.Keeps), keepers) && len(n.lastGroup(manifest.Learns)) == 0
	})
}

func TestThreeOfAGroupKeepAndTheRestAreSentNothing(t *testing.T) {
	n := electing(t)
	n.nodes[0].write(500)
	n.within(10*time.Second, "keeping", func() bool { return n.converged() && n.keptBy(3)() })
	n.staysWith(n.lastGroup(manifest.Keeps), 2*time.Minute)
	for _, a := range n.lastGroup(manifest.Spare) {
		if s := a.Stats().Kept; s.Layers > 0 {
			t.Errorf("node %d is spare, and has %+v", a.id, s)
		}
	}
}

func TestAKeeperThatStaysDownIsReplacedAndDoesNotTakeItsPlaceBack(t *testing.T) {
	n := electing(t)
	first := n.lastGroup(manifest.Keeps)
	first[0].dead = true
	n.staysWith(first[1:], 9*time.Minute)
	n.within(90*time.Second, "the replacement", n.keptBy(3))
	second := n.lastGroup(manifest.Keeps)
	first[0].start()
	n.within(time.Minute, "standing down", func() bool { return slices.Equal(n.lastGroup(manifest.Keeps), second) })
	n.staysWith(second, time.Minute)
	if s := first[0].Stats().Kept; s.Layers > 0 || first[0].keptOnDisk() > 0 {
		t.Errorf("the former keeper has %+v", s)
	}
}

func TestAGroupWithOneKeeperLeftWaitsOnlyForALease(t *testing.T) {
	n := electing(t)
	n.run(time.Minute)
	for _, a := range n.lastGroup(manifest.Keeps)[:2] {
		a.dead = true
	}
	n.nodes[1].dead = true
	n.within(manifest.Lease+25*time.Second, "the replacement", func() bool { return n.keptBy(2)() || n.keptBy(3)() })
	for _, a := range n.lastGroup(manifest.Keeps) {
		if !a.holds(n.nodes[1], a.duties(n.nodes[1])) {
			t.Errorf("node %d lacks the layers of an owner that is down", a.id)
		}
	}
}

func TestASpareFetchesForAKeeperThatHearsNeitherTheOwnerNorTheOthers(t *testing.T) {
	n := electing(t)
	keepers, owner := n.lastGroup(manifest.Keeps), n.nodes[0]
	n.cut(func(from, to wire.NodeID) bool {
		return to == keepers[0].id && (from == owner.id || from == keepers[1].id || from == keepers[2].id)
	})
	owner.write(500)
	n.run(2 * time.Second)
	n.within(20*time.Second, "the fetch", n.keptBy(3))
	n.within(3*manifest.Lease, "letting go", func() bool {
		return !slices.ContainsFunc(n.lastGroup(manifest.Spare), func(a *node) bool { return a.Stats().Kept.Layers > 0 })
	})
}

func TestEachLargeSiteHasAKeeperThatARestartOfAllDoesNotMove(t *testing.T) {
	n := electing(t)
	spares := n.lastGroup(manifest.Spare)
	sites := map[*node]pledge.Site{spares[0]: 2, n.nodes[0]: 2, n.nodes[1]: 2, spares[1]: 3} // the third is too small
	name := func() {
		for _, a := range n.nodes {
			a.pub.SetStanding(pledge.Standing{Site: max(sites[a], 1)})
		}
	}
	name()
	n.within(3*time.Minute, "the move", func() bool { return spares[0].role() == manifest.Keeps && n.keptBy(3)() })
	keepers := n.lastGroup(manifest.Keeps)
	if slices.Contains(keepers, spares[1]) {
		t.Error("a site of one has a keeper")
	}
	n.startAll()
	name()
	n.staysWith(keepers, 2*time.Minute)
}

func TestAKeeperWhoseLineIsOnceFoundPoorHandsOverForGood(t *testing.T) {
	n := electing(t)
	poor, rate := n.lastGroup(manifest.Keeps)[0], uint32(wire.PoorRate/2)
	n.path = func(_, to wire.MachineID) wire.Path {
		if to.Member() == poor.id {
			return wire.Path{State: wire.Up, Rate: rate}
		}
		return wire.Path{State: wire.Up}
	}
	n.within(3*time.Minute, "the handover", func() bool {
		if len(n.lastGroup(manifest.Keeps)) < 3 {
			t.Fatal("it gave up before the next was ready")
		}
		return poor.role() == manifest.Spare
	})
	rate = 0
	n.staysWith(n.lastGroup(manifest.Keeps), time.Minute)
}

func TestAllKeepUntilEveryMemberCanTellWhoDoes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 28, 1)
	n.keptBytes = 0
	n.nodes[0].write(3000)
	n.startAll()
	unaware := func(ids ...wire.NodeID) {
		for _, a := range n.nodes {
			a.view.Write(func(s *view.State) { s.Keepers = &view.Keepers{ByGroup: s.Keepers.ByGroup, Unaware: ids} })
		}
	}
	old := n.lastGroup(manifest.Keeps)[0].id // whose role never changes, which would correct the list
	unaware(old)
	n.within(30*time.Second, "keeping", n.keptBy(7))
	n.staysWith(n.lastGroup(manifest.Keeps), time.Minute)
	unaware()
	n.within(time.Minute, "standing down", n.keptBy(3))
	unaware(old)
	n.staysWith(n.lastGroup(manifest.Keeps), time.Minute)
}
