package index

import (
	"iter"
	"math/bits"
)

const bitmapPageLeaves = 64

type bitmapPage [bitmapPageLeaves]uint64

// Bitmap is an immutable set of docs; the zero value is empty. Versions share
// the pages in which they agree, so each snapshot can have its own.
type Bitmap struct {
	pages []*bitmapPage // nil where empty
	count int
}

// With returns the set with docs added.
func (b Bitmap) With(docs ...uint32) Bitmap {
	if len(docs) == 0 {
		return b
	}
	size := len(b.pages)
	for _, doc := range docs {
		size = max(size, int(doc/leafDocs/bitmapPageLeaves)+1)
	}
	next := Bitmap{pages: make([]*bitmapPage, size), count: b.count}
	copy(next.pages, b.pages)
	for _, doc := range docs {
		if next.Has(doc) {
			continue
		}
		leaf := doc / leafDocs
		i := int(leaf / bitmapPageLeaves)
		switch page := next.pages[i]; {
		case page == nil:
			next.pages[i] = new(bitmapPage)
		case i < len(b.pages) && page == b.pages[i]:
			next.pages[i] = new(*page)
		}
		next.pages[i][leaf%bitmapPageLeaves] |= bitOf(doc)
		next.count++
	}
	return next
}

// Has reports whether doc is in the set.
func (b Bitmap) Has(doc uint32) bool { return b.mask(doc/leafDocs)&bitOf(doc) != 0 }

// Len is the number of docs in the set.
func (b Bitmap) Len() int { return b.count }

// All yields the docs in ascending order.
func (b Bitmap) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for leaf := range uint32(len(b.pages) * bitmapPageLeaves) {
			for m := b.mask(leaf); m != 0; m &= m - 1 {
				if !yield(firstDoc(leaf, m)) {
					return
				}
			}
		}
	}
}

// countOf returns how many of docs are in the set.
func (b Bitmap) countOf(docs []uint32) (n int) {
	if b.count == 0 {
		return 0
	}
	for _, doc := range docs {
		n += int(b.mask(doc/leafDocs) >> (doc % leafDocs) & 1)
	}
	return n
}

// anyNear reports whether the set has a doc in the leaves of first to last.
func (b Bitmap) anyNear(first, last uint32) bool {
	for leaf := first / leafDocs; leaf <= last/leafDocs && b.count > 0; leaf++ {
		if b.mask(leaf) != 0 {
			return true
		}
	}
	return false
}

func (b Bitmap) mask(leaf uint32) uint64 {
	if i := int(leaf / bitmapPageLeaves); i < len(b.pages) && b.pages[i] != nil {
		return b.pages[i][leaf%bitmapPageLeaves]
	}
	return 0
}

// firstDoc is the lowest doc in a leaf's mask.
func firstDoc(leaf uint32, mask uint64) uint32 {
	return leaf<<leafBits | uint32(bits.TrailingZeros64(mask))
}
