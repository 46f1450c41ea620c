package filter

import (
	"crypto/sha256"

	"tidewater/internal/base/cpu"
	"tidewater/internal/transport/wire"
)

const (
	digestSize = 16
	// arity is the children of a tree node. Four halve the hashes that a binary
	// tree's proof takes to check, for half as many bytes again.
	arity = 4
	// maxLeaves is the most pages of a layer whose digests are kept on the heap. Otherwise a proof reads and
	// hashes three more pages. Most proofs are from such small layers, and most pages are in larger ones.
	maxLeaves = 1024
)

// Digest is SHA-256 cut to 128 bits. Only an owner picks what is hashed, and it
// is trusted about its own records, so a forger needs a second preimage.
type Digest [digestSize]byte

// Sum returns the digest of b.
func Sum(b []byte) Digest {
	sum := sha256.Sum256(b)
	return Digest(sum[:digestSize])
}

// The tree's shape follows from the signed number of pages, so a node of one
// level can never pass for a node of another, and no hash needs a prefix.

// parents returns the width of the level above one of the given width.
func parents(width int) int { return (width + arity - 1) / arity }

// family returns the range of the children of a parent in a level of the given width.
func family(parent, width int) (from, to int) {
	return parent * arity, min(parent*arity+arity, width)
}

// treeSize returns the bytes of the stored digests over so many pages.
func treeSize(pages uint32) (size int) {
	for width := parents(int(pages)); ; width = parents(width) {
		if size += width * digestSize; width <= 1 {
			return size
		}
	}
}

func (l *Layer) tree() []byte { return l.data[len(l.data)-treeSize(l.ref.Pages):] }

// eachDigest computes the stored digests from the bottom up, hands each to visit
// with its place in the layer, and returns the root. It also sets leaves.
func (l *Layer) eachDigest(visit func(stored []byte, d Digest)) (root Digest) {
	if 1 < l.ref.Pages && l.ref.Pages <= maxLeaves {
		l.leaves = make([]byte, 0, l.ref.Pages*digestSize)
	}
	width, level := parents(int(l.ref.Pages)), l.tree()
	for parent := range width {
		var children [arity * digestSize]byte
		from, to := family(parent, int(l.ref.Pages))
		for i := from; i < to; i++ {
			d := Sum(l.page(i))
			copy(children[(i-from)*digestSize:], d[:])
		}
		if root = Sum(children[:(to-from)*digestSize]); l.leaves != nil {
			l.leaves = append(l.leaves, children[:(to-from)*digestSize]...)
		}
		visit(level[parent*digestSize:], root)
	}
	for ; width > 1; width = parents(width) {
		above := level[width*digestSize:]
		for parent := range parents(width) {
			from, to := family(parent, width)
			root = Sum(level[from*digestSize : to*digestSize])
			visit(above[parent*digestSize:], root)
		}
		level = above
	}
	return root
}

// PrefetchOffsets brings what PrefetchProof reads into the cache, and the digests on a page's path.
func (l *Layer) PrefetchOffsets(page int) {
	cpu.PrefetchAt(&l.pageSums[page])
	cpu.Prefetch(l.data[page*offsetSize:][:offsetSize])
	if from, to := family(page/arity, int(l.ref.Pages)); l.leaves != nil {
		cpu.Prefetch(l.leaves[from*digestSize : to*digestSize])
	}
	for level, width, at := l.tree(), parents(int(l.ref.Pages)), page/arity; width > 1; width, at = parents(width), at/arity {
		from, to := family(at/arity, width)
		cpu.Prefetch(level[from*digestSize : to*digestSize])
		level = level[width*digestSize:]
	}
}

// PrefetchProof brings a page into the cache, and its siblings if they must be hashed.
func (l *Layer) PrefetchProof(page int) {
	l.read(func() bool {
		from, to := page, page+1
		if l.leaves == nil {
			from, to = family(page/arity, int(l.ref.Pages))
		}
		if start, end := l.pageEnd(from-1), l.pageEnd(to-1); start <= end && end <= len(l.data) {
			cpu.Prefetch(l.data[start:min(end, start+1024)])
		}
		return true
	})
}

// AppendProof appends a page after its length, then the digests of its
// siblings at each level from the bottom up. Damage makes a proof that fails.
func (l *Layer) AppendProof(dst []byte, page int) []byte {
	l.read(func() bool {
		dst = l.appendProof(dst, page)
		return true
	})
	return dst
}

func (l *Layer) appendProof(dst []byte, at int) []byte {
	width := int(l.ref.Pages)
	dst = wire.AppendBytes(dst, l.page(at))
	for i, to := family(at/arity, width); i < to; i++ {
		if i != at {
			d := l.leaf(i)
			dst = append(dst, d[:]...)
		}
	}
	level := l.tree()
	for width, at = parents(width), at/arity; width > 1; width, at = parents(width), at/arity {
		from, to := family(at/arity, width)
		dst = append(dst, level[from*digestSize:at*digestSize]...)
		dst = append(dst, level[(at+1)*digestSize:to*digestSize]...)
		level = level[width*digestSize:]
	}
	return dst
}

func (l *Layer) leaf(page int) Digest {
	if l.leaves != nil {
		return Digest(l.leaves[page*digestSize:])
	}
	return Sum(l.page(page))
}

// ReadProof reads what AppendProof wrote, and returns the page if it is the layer's page of that number.
func (r Ref) ReadProof(proof *wire.Reader, at int) (page []byte, ok bool) {
	page = proof.Bytes()
	d := Sum(page)
	for width := int(r.Pages); ; width, at = parents(width), at/arity {
		var buf [arity * digestSize]byte
		from, to := family(at/arity, width)
		children := append(buf[:0], proof.Take((at-from)*digestSize)...)
		children = append(children, d[:]...)
		children = append(children, proof.Take((to-at-1)*digestSize)...)
		d = Sum(children)
		if width <= arity {
			return page, proof.Err() == nil && d == r.Root
		}
	}
}
