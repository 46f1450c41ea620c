package tier

import (
	"crypto/sha256"
	"encoding/binary"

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

// hasher holds the input of one hash.
type hasher []byte

// start begins the input for a node of a tier's tree, or for something under that node.
func (h hasher) start(s *Shape, depth uint8, index uint32, what byte) hasher {
	return append(binary.LittleEndian.AppendUint64(h[:0], s.salt^(1<<depth|uint64(index))), what)
}

func (h hasher) sum() Digest {
	sum := sha256.Sum256(h)
	return Digest(sum[:])
}

func forkDigest(s *Shape, depth uint8, index uint32, left, right *Digest) Digest {
	var room [9 + 2*DigestSize]byte
	return append(append(hasher(room[:]).start(s, depth, index, treeHash), left[:]...), right[:]...).sum()
}

// pageDigest takes the digests of the page's lists end to end, and the node below, which is empty at the bottom.
func pageDigest(s *Shape, index uint32, page, lists, below []byte) Digest {
	var room [160]byte
	h := binary.AppendUvarint(hasher(room[:]).start(s, s.depth, index, treeHash), uint64(len(page)))
	return append(append(append(hasher(h), page...), lists...), below...).sum()
}

// listPlace is where a list is in a tier.
type listPlace struct {
	shape *Shape
	page  uint32
	index int
}

// start begins the input for the part of a list whose first block follows a pivot, or 0.
func (p listPlace) start(room []byte, what byte, pivot cells.Square) hasher {
	return append(binary.LittleEndian.AppendUint32(hasher(room).start(p.shape, p.shape.depth, p.page, what), uint32(pivot)), byte(p.index))
}

func (p listPlace) blockDigest(pivot cells.Square, block []byte) Digest {
	var room [128]byte
	return append(p.start(room[:], blockHash, pivot), block...).sum()
}

// listFork parts a list's blocks into those before a square and the rest. It has the mark of the latest visit on each side.
type listFork struct {
	pivot cells.Square
	marks [2]int64
}

func (p listPlace) forkDigest(f *listFork, sides *[2]Digest) Digest {
	var room [64]byte
	h := binary.AppendVarint(binary.AppendVarint(p.start(room[:], listForkHash, f.pivot), f.marks[0]), f.marks[1])
	return append(append(hasher(h), sides[0][:]...), sides[1][:]...).sum()
}
