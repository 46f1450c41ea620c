package tier

import "math/bits"

// Stack is what a planner holds of an owner's keys: the shapes from its manifest, and the cap from its head.
type Stack struct {
	Shapes []*Shape // at least one, the bottom first. None is deeper than the one below
	// Cap is the nodes of one depth, so their number is a power of two. The top tier is at least that deep.
	Cap []Digest
}

func (s *Stack) capDepth() uint8 { return uint8(bits.Len(uint(len(s.Cap))) - 1) }

// Slice is what a keeper holds of an owner's keys.
type Slice struct {
	Layers []*Layer // the bottom first
	// Path leads from the top layer's root to the cap. It has the siblings, the lowest first.
	Path []Digest
}

// Crown takes the top layer of every slice, and returns the cap of some depth, no deeper than the slices, and each slice's path to it.
func Crown(tops []*Layer, capDepth uint8) (nodes []Digest, paths [][]Digest) {
	paths = make([][]Digest, len(tops))
	for _, l := range tops {
		nodes = append(nodes, l.Root())
	}
	for depth := tops[0].sliceBits; depth > capDepth; depth-- {
		for slice := range paths {
			paths[slice] = append(paths[slice], nodes[slice>>(tops[0].sliceBits-depth)^1])
		}
		for i := range len(nodes) / 2 {
			nodes[i] = forkDigest(tops[0].shape, depth-1, uint32(i), &nodes[2*i], &nodes[2*i+1])
		}
		nodes = nodes[:len(nodes)/2]
	}
	return nodes, paths
}
