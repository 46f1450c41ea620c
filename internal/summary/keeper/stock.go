package keeper

import (
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/transport/wire"
)

// stock is layers that something else in this process holds. A real node has none.
type stock struct {
	atHand manifest.Layers
	// borrowed stands for the pack of those that were taken, so that they are never written to one.
	borrowed pack
}

// SetStock has the keeper take the layers that it wants from there, if it can, in place of fetching them.
// A simulation uses it to start 1,000 keepers on one copy of each layer.
func (k *Keeper) SetStock(layers manifest.Layers) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.atHand = layers
}

// borrow reports whether the stock had a layer, which is then held.
func (k *Keeper) borrow(id wire.NodeID, slice int, name *tier.Name) bool {
	if k.atHand == nil {
		return false
	}
	s := manifest.SliceNamed(k.atHand, id, slice, name)
	if s != nil {
		k.put(id, copyOf{Slice: s, pack: &k.borrowed})
	}
	return s != nil
}
