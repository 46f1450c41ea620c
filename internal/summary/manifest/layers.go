package manifest

import (
	"fmt"

	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// LayerRef names a filter layer by its Merkle root.
type LayerRef = filter.Ref

// Layer is a whole, verified filter layer.
type Layer = filter.Layer

// ListedLayer is a layer that a manifest names.
type ListedLayer struct {
	LayerRef
	Slice int
	// Fresh says that it only lowers bounds, and will soon be replaced.
	Fresh bool
}

// HasLayers reports whether m lists any.
func (m *Manifest) HasLayers() bool { return !m.later && !m.SameLayers(nothing) }

// Layers yields the layers that keepers should hold between them, but none that could not exist.
// A new fold is listed a
// little before its first use, so that it leaves no gap in the proofs.
func (m *Manifest) Layers(yield func(ListedLayer) bool) {
	if m.later {
		return
	}
	for _, tag := range [...]wire.Tag{partFolded, partNext, partFresh} {
		for list, i := tiers(m.part(tag)), 0; i < list.len(); i++ {
			for slice := range summary.Slices {
				l := ListedLayer{list.at(i).layer(slice), slice, tag == partFresh}
				if l.Valid() && (!l.Fresh || l.Size() <= maxFreshBytes) && !yield(l) {
					return
				}
			}
		}
	}
}

// Layers is the filter layers that a node keeps.
type Layers interface {
	// Layer returns nil for one that is not held.
	Layer(owner wire.NodeID, root Digest) *Layer
}

// OpenLayer verifies all of data, which it does not copy. release, if not nil,
// runs once nothing can read data any more, so it may unmap it.
func OpenLayer(ref LayerRef, data []byte, release func()) (*Layer, error) {
	l, ok := filter.Open(ref, data, release)
	if !ok {
		return nil, fmt.Errorf("filter layer %x: %w", ref.Root, ErrForged)
	}
	return l, nil
}
