package tier

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
)

// DigestSize is 96 bits. Each hash is keyed by its tier's salt and its own position, so a forger needs a second
// preimage of one chosen digest, and gains nothing from the number of pages or from having written a record.
const DigestSize = 12

// Digest is SHA-256, cut short.
type Digest [DigestSize]byte

// What a hash is of. It follows the hash's position.
const (
	treeHash = iota // a page or a fork of the tree: the signed depth tells which
	blockHash
	listForkHash
)

// hasher computes digests. It pads each input in place and reads the state that follows. That gives the same as
// sha256.Sum256 in two thirds of the time, since most inputs are one block. The zero hasher is ready.
type hasher struct {
	sha          stateHash
	input, state []byte
}

type stateHash interface {
	hash.Hash
	encoding.BinaryAppender
}

var hashers = sync.Pool{New: func() any { return new(hasher) }}

func newHasher() *hasher {
	h, _ := hashers.Get().(*hasher)
	return h
}

// start begins the input for a node of a tier's tree, or for something under that node.
func (h *hasher) start(s *Shape, depth uint8, index uint32, what byte) []byte {
	return append(binary.LittleEndian.AppendUint64(h.input[:0], s.salt^(1<<depth|uint64(index))), what)
}

var padding = [sha256.BlockSize]byte{0x80}

func (h *hasher) sum(input []byte) Digest {
	const magicSize = 4 // which the state follows
	if h.sha == nil {
		h.sha, _ = sha256.New().(stateHash)
	}
	size := len(input)
	h.input = binary.BigEndian.AppendUint64(append(input, padding[:]...)[:(size+8)&^63+56], 8*uint64(size))
	h.sha.Reset()
	h.sha.Write(h.input)
	h.state, _ = h.sha.AppendBinary(h.state[:0])
	return Digest(h.state[magicSize:])
}

func (h *hasher) fork(s *Shape, depth uint8, index uint32, left, right *Digest) Digest {
	return h.sum(append(append(h.start(s, depth, index, treeHash), left[:]...), right[:]...))
}

// parent returns the digest above a node and its sibling.
func (h *hasher) parent(s *Shape, depth uint8, index uint32, node, sibling *Digest) Digest {
	pair := [2]*Digest{node, sibling} // a branch here would go either way
	return h.fork(s, depth-1, index/2, pair[index%2], pair[1-index%2])
}

// page takes the digests of the page's lists end to end, and the node below, which is empty at the bottom.
func (h *hasher) page(s *Shape, index uint32, page, lists, below []byte) Digest {
	return h.sum(append(append(wire.AppendBytes(h.start(s, s.depth, index, treeHash), page), lists...), below...))
}

// listPlace is where a list is in a tier, with a hasher for its parts.
type listPlace struct {
	hasher *hasher
	shape  *Shape
	page   uint32
	index  int
}

// start begins the input for the part of a list whose first block follows a pivot, or 0.
func (p listPlace) start(what byte, pivot cells.Square) []byte {
	return append(binary.LittleEndian.AppendUint32(p.hasher.start(p.shape, p.shape.depth, p.page, what), uint32(pivot)), byte(p.index))
}

func (p listPlace) blockDigest(pivot cells.Square, block []byte) Digest {
	return p.hasher.sum(append(p.start(blockHash, pivot), block...))
}

// listFork parts a list's blocks into those before a square and the rest. It has the mark of the latest visit on each side.
type listFork struct {
	pivot cells.Square
	marks [2]int64
}

func (p listPlace) forkDigest(f *listFork, sides *[2]Digest) Digest {
	input := binary.AppendVarint(binary.AppendVarint(p.start(listForkHash, f.pivot), f.marks[0]), f.marks[1])
	return p.hasher.sum(append(append(input, sides[0][:]...), sides[1][:]...))
}
