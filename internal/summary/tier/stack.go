package tier

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
)

const (
	// MaxTiers is the most in a stack.
	MaxTiers = 32
	capDepth = 3
)

// Cap is the nodes at depth 3 of a stack's tree, where proofs end.
type Cap [DigestSize << capDepth]byte

func (c *Cap) node(i uint32) *Digest { return (*Digest)(c[i*DigestSize:]) }

// Fits reports whether c is the cap of the stack that ends with a tier.
func (c *Cap) Fits(top *Listed) bool {
	nodes, h := *c, newHasher()
	defer hashers.Put(h)
	for depth := uint8(capDepth); depth > 0; depth-- {
		for i := range uint32(1) << (depth - 1) {
			*nodes.node(i) = h.fork(&top.Shape, depth-1, i, nodes.node(2*i), nodes.node(2*i+1))
		}
	}
	return *nodes.node(0) == top.root
}

// Name names a tier together with those below it, by their shapes and content. The zero Name is that of no tiers.
type Name [16]byte

func nameOf(below Name, s *Shape, root Digest) Name {
	var room [160]byte
	sum := sha256.Sum256(s.Append(append(append(room[:0], below[:]...), root[:]...)))
	return Name(sum[:])
}

// Listed is what a manifest says of one tier.
type Listed struct {
	Shape
	Name Name
	root Digest // of the stack up to it
	// LayerSize is the Size of its largest layer.
	LayerSize uint32
}

// Append encodes l.
//
//	shape | size of a layer | root (12)
func (l *Listed) Append(dst []byte) []byte {
	return append(binary.AppendUvarint(l.Shape.Append(dst), uint64(l.LayerSize)), l.root[:]...)
}

// ReadStack reads tiers to the end of r, and returns them on top of some others, which it does not change.
func ReadStack(r *wire.Reader, below []Listed) []Listed {
	var room [8]Listed
	stack, last := append(room[:0], below...), Listed{Shape: Shape{depth: maxDepth}}
	for r.Len() > 0 {
		if len(stack) > 0 {
			last = stack[len(stack)-1]
		}
		l := Listed{Shape: ReadShape(r), LayerSize: uint32(r.Int(MaxLayerSize))}
		if copy(l.root[:], r.Take(DigestSize)); len(stack) == MaxTiers || l.depth > last.depth {
			r.Fail()
		}
		l.Name = nameOf(last.Name, &l.Shape, l.root)
		stack = append(stack, l)
	}
	return append([]Listed(nil), stack...)
}

// Slice is the layers of one slice of a stack: all that proving its keys takes.
type Slice struct {
	Layers []*Layer // the bottom first; at least one
	Name   Name
	Serial Serial
	// Signed is set once a head is known to name the stack. Until then a proof from it may fail by another's fault.
	Signed atomic.Bool

	room [6]*Layer // for Layers, which spares a cache miss
}

// Top returns the last of the layers.
func (s *Slice) Top() *Layer { return s.Layers[len(s.Layers)-1] }

// SliceOf returns the slice of some layers, which it copies, each of which was opened on those before it.
func SliceOf(layers []*Layer) *Slice {
	top := layers[len(layers)-1]
	s := &Slice{Name: top.Name, Serial: top.Shape.Serial()}
	s.Layers = append(s.room[:0], layers...)
	return s
}

// With returns the slice that has a layer on top of s, which may be nil.
func (s *Slice) With(l *Layer) *Slice {
	return SliceOf(append(append(make([]*Layer, 0, 8), s.layers()...), l))
}

func (s *Slice) layers() []*Layer {
	if s == nil {
		return nil
	}
	return s.Layers
}

// Tier is a whole tier on top of those below it, as their owner holds it. It is immutable. A nil Tier is an empty stack.
type Tier struct {
	Listed
	Cap    Cap
	slices [entry.Slices]*Slice
	layers [entry.Slices]*Layer // their tops
}

// Slice returns one slice of the stack that ends with t.
func (t *Tier) Slice(slice int) *Slice {
	if t == nil {
		return nil
	}
	return t.slices[slice]
}

// Damaged reports whether any of the tier's own layers is.
func (t *Tier) Damaged() bool {
	return slices.ContainsFunc(t.layers[:], (*Layer).Damaged)
}

// Crown joins the layers of a tier, in order of slice, and completes their labels.
func Crown(layers []*Layer, below *Tier) *Tier {
	t := &Tier{Listed: Listed{Shape: layers[0].Shape}, layers: [entry.Slices]*Layer(layers)}
	h := newHasher()
	defer hashers.Put(h)
	var nodes [entry.Slices]Digest
	for i, l := range layers {
		nodes[i], t.LayerSize = l.root, max(t.LayerSize, uint32(l.Size()))
	}
	for depth := uint8(entry.SliceBits); depth > 0; depth-- {
		level := entry.SliceBits - depth
		for slice, l := range layers {
			l.path[level] = nodes[slice>>level^1]
		}
		for i := uint32(0); depth == capDepth && i < 1<<depth; i++ {
			*t.Cap.node(i) = nodes[i]
		}
		for i := range uint32(1) << (depth - 1) {
			nodes[i] = h.fork(&t.Shape, depth-1, i, &nodes[2*i], &nodes[2*i+1])
		}
	}
	var under Name
	if below != nil {
		under = below.Name
	}
	t.root, t.Name = nodes[0], nameOf(under, &t.Shape, nodes[0])
	for slice, l := range layers {
		l.Name, l.Below = t.Name, under
		t.slices[slice] = below.Slice(slice).With(l)
		t.slices[slice].Signed.Store(true)
	}
	return t
}
