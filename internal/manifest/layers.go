package manifest

import (
	"encoding/binary"
	"fmt"

	"tidewater/internal/manifest/filter"
	"tidewater/internal/roster"
	"tidewater/internal/wire"
)

// maxLayers is the most layers in use by one version. Each costs a proof.
const maxLayers = 3

// LayerRef names a filter layer by its Merkle root.
type LayerRef = filter.Ref

// Layer is a whole, verified filter layer.
type Layer = filter.Layer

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

// appendLayers encodes the layers to keep, of which the first inUse hold the keys.
//
//	count | (root (16) | pages)... | in use
func appendLayers(dst []byte, refs []LayerRef, inUse int) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(refs)))
	for _, ref := range refs {
		dst = binary.AppendUvarint(append(dst, ref.Root[:]...), uint64(ref.Pages))
	}
	return binary.AppendUvarint(dst, uint64(inUse))
}

func readLayers(r *wire.Reader) (refs, inUse []LayerRef) {
	refs = make([]LayerRef, r.Int(maxLayers+1))
	for i := range refs {
		copy(refs[i].Root[:], r.Take(len(Digest{})))
		if refs[i].Pages = uint32(r.Int(filter.MaxPages)); refs[i].Pages == 0 {
			r.Fail()
		}
	}
	return refs, refs[:r.Int(min(len(refs), maxLayers))]
}

// minGroup is the fewest keepers that a group has on average, if there are several.
const minGroup = 8

// Groups returns the number of keeper groups: a power of two near the square root
// of the roster's size. When it doubles, each keeper needs half of what it had.
func Groups(r *roster.Roster) int {
	groups, members := 1, len(r.Members)
	for 2*groups*groups <= members && 2*groups*minGroup <= members {
		groups *= 2
	}
	return groups
}

// Group returns the group that keeps a member's layers, and whose layers it keeps.
// Each run of 32 members is dealt evenly, but from another starting point, so
// that members dealt to machines in turn do not put a group on one machine.
func Group(id wire.NodeID, r *roster.Roster) int {
	start := uint32(id/32) * 0x9e3779b1 >> 22
	return int((uint32(id) + start) % uint32(Groups(r)))
}
