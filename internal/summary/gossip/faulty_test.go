package gossip

import (
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/summary/manifest"
)

func TestALayerOfAnotherShapeDoesNotStandInForTheOneWithItsRoot(t *testing.T) {
	n := stocked(t, 3, 16<<20, func(int) int { return 5000 })
	owner, a := n.nodes[0], n.nodes[2]
	n.within(20*time.Second, "keeping", func() bool { return a.keeps(owner) })
	ref := owner.layers()[0]
	real := owner.held(owner, ref).Top()
	offer := offerOf(owner, real)
	offer[len(offer)-real.SentSize()-len(real.Shape.Append(nil))+9] ^= 2 // its epoch
	a.disk = vfs.NewMem()
	a.start()
	if err := a.deliver(owner, offer); err != nil || len(a.Layers().Held(owner.id, 0)) != 1 || a.held(owner, ref) != nil {
		t.Fatalf("the offer was not taken, or was taken for the real one: %v", err)
	}
	n.within(2*manifest.Lease, "fetching the real one", func() bool { return a.keeps(owner) })
}

func TestFalseAgesPutOffNoFold(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	victim.paused = true
	n.run(manifest.BeatEvery)
	o := &relay.origins[owner.id]
	for range len(victim.spread.ages) {
		if err := victim.deliver(relay, relay.frameTo(victim, item{kind: itemBeat, origin: owner.id, tag: o.tag, beat: o.beat, age: time.Hour})); err != nil {
			t.Fatal(err)
		}
	}
	if spread := victim.spread.estimate(); spread > manifest.Lease {
		t.Errorf("news is taken to need %v to spread, and a fold waits that long", spread)
	}
}
