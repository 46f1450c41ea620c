package keeper

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/summary/view"
)

// nowhere is a node with no layers of its own and no way to its peers.
type nowhere struct{}

func (nowhere) Carry(wire.MachineID, wire.Kind, []byte) bool { return false }
func (nowhere) Path(wire.MachineID) wire.Path                { return wire.Path{} }
func (nowhere) Held(wire.NodeID, int) []*tier.Slice          { return nil }

func lonely(t *testing.T, members *view.Table) *Keeper {
	k, err := Open(Config{Own: nowhere{}, View: members, Net: wire.Over(nowhere{}), FS: vfs.NewMem(), Rand: rand.New(rand.NewPCG(1, 1)), Budget: 1 << 30, MaxDuties: MaxDuties, Wake: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	k.setRole(manifest.Keeps, clock.Instant{})
	return k
}

func TestTheLargestOwnersAreGivenUpPastTheLimitOnDuties(t *testing.T) {
	k := lonely(t, view.New(rostertest.New(1000, 1).Roster))
	check := func(when string) (kept int) {
		var sum int64
		for _, f := range k.fetching {
			sum += int64(f.LayerSize)
		}
		if sum > MaxDuties || sum < MaxDuties*9/10 {
			t.Errorf("%s it means to hold %d bytes", when, sum)
		}
		return len(k.fetching)
	}
	for id := wire.NodeID(999); id > 0; id-- { // the largest come first, and 10 GB in all
		o, size := &k.owners[id], 20_000*uint32(id)
		o.stack, o.duties, o.sliceSize = []tier.Listed{{LayerSize: size}}, 1, int64(size)
		k.reconsider(id, o.dutySize())
		k.pursue(id)
	}
	check("before a plan")
	k.replan()
	if kept := check("after it"); kept < 400 || k.owners[1].choice == nothing || k.owners[999].choice != nothing {
		t.Errorf("it keeps %d owners, and not the smallest", kept)
	}
}
