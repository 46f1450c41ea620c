package gossip

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// reshaped returns a layer with the same root, whose pages are the digests of the real one's, four each.
func reshaped(real *manifest.Layer) (pages int, data []byte) {
	var digests []byte
	for i := range int(real.Ref().Pages) {
		page, _ := real.AppendPage(nil, i)
		d := filter.Sum(page)
		digests = append(digests, d[:]...)
	}
	pages = (len(digests) + 63) / 64
	for i := range pages {
		data = binary.LittleEndian.AppendUint32(data, uint32(4*pages+min(64*(i+1), len(digests))))
	}
	whole := real.AppendChunk(nil, 0, real.Ref().Size())
	tree := whole[binary.LittleEndian.Uint32(whole[4*(real.Ref().Pages-1):]):]
	return pages, slices.Concat(data, digests, tree[16*pages:])
}

func TestALayerOfAnotherShapeDoesNotStandInForTheOneWithItsRoot(t *testing.T) {
	n := stocked(t, 3, 16<<20, func(int) int { return 5000 })
	owner, a := n.nodes[0], n.nodes[2]
	n.within(20*time.Second, "keeping", func() bool { return a.keeps(owner) })
	ref := owner.layers()[0]
	pages, data := reshaped(owner.Layers().Layer(owner.id, ref.Root))
	a.disk = vfs.NewMem()
	a.start()
	offer := slices.Concat([]byte{byte(owner.id), byte(pages)}, ref.Root[:], data)
	if err := a.deliver(owner, wire.AppendBlob([]byte{keeper.FirstMessage + 2}, wire.Field|wire.Blob, offer)); err != nil || a.Layers().Layer(owner.id, ref.Root) == nil {
		t.Fatalf("the offer was not taken: %v", err)
	}
	n.within(2*manifest.Lease, "fetching the real one", func() bool {
		held := a.Layers().Layer(owner.id, ref.Root)
		return held != nil && held.Ref() == ref
	})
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
