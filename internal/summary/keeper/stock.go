package keeper

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// Stock is layers that something else in this process holds, for many keepers. A real node has none.
type Stock interface {
	manifest.Layers
	// Open is tier.Open, but may return a layer that it has returned before.
	Open(label tier.Label, sent []byte, below *tier.Slice, most int) (*tier.Layer, error)
}

type stock struct {
	atHand manifest.Layers
	opener func(tier.Label, []byte, *tier.Slice, int) (*tier.Layer, error)
	// borrowed stands for the pack of a Stock's layers, so that they are never written to one. It is nil without a Stock.
	borrowed *pack
}

// SetStock has the keeper take the layers that it wants from there, if it can, in place of fetching them.
// A simulation uses it to run 1,000 keepers on one copy of each layer.
func (k *Keeper) SetStock(layers Stock) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stock = stock{layers, layers.Open, new(pack)}
}

// borrow reports whether the stock had a layer, which is then held.
func (k *Keeper) borrow(id wire.NodeID, slice int, name *tier.Name) bool {
	if k.atHand == nil {
		return false
	}
	s := manifest.SliceNamed(k.atHand, id, slice, name)
	if s != nil {
		k.put(id, copyOf{Slice: s, pack: k.borrowed})
	}
	return s != nil
}
