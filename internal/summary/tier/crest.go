package tier

import (
	"math/bits"

	"tidewater/internal/summary/entry"
)

// crestDepth is that down to which an owner holds the nodes of its filed tiers on the heap, in up to 768 KiB a tier.
const crestDepth = 15

// crest is the top of a layer's tree, level by level. Building a tier reads one level of the tree below. So one that is no
// deeper than the crest needs no disk, and can be built as a version is signed.
type crest []Digest

// depth returns that of the lowest level, which is above every layer's root if there is none.
func (c crest) depth() uint8 { return uint8(entry.SliceBits - 1 + bits.Len(uint(len(c)))) }

// placeOf returns where a node is among those of its layer.
func placeOf(depth uint8, index uint32) uint32 {
	before := uint32(1)<<(depth-entry.SliceBits) - 1
	return before + index&before
}

// Crest gives each of a tier's own layers its crest. It must come before any other use of the tier. A layer that is
// damaged gets none.
func (t *Tier) Crest() {
	r := reader{hasher: new(hasher), careful: true, waits: true}
	defer r.End()
	for slice, l := range t.layers {
		lowest, layers := min(l.Shape.depth, crestDepth), t.slices[slice].Layers
		c := make(crest, placeOf(lowest+1, 0))
		if r.read(layers, func() {
			for depth := lowest; depth >= entry.SliceBits; depth-- {
				for i := range uint32(1) << (depth - entry.SliceBits) {
					index := uint32(slice)<<(depth-entry.SliceBits) | i
					if r.room = r.room[:0]; depth == lowest {
						c[placeOf(depth, i)] = r.node(layers, depth, index)
					} else {
						c[placeOf(depth, i)] = r.hasher.fork(&l.Shape, depth, index, &c[placeOf(depth+1, 2*i)], &c[placeOf(depth+1, 2*i+1)])
					}
				}
			}
		}) {
			l.crest = c
		}
	}
}
