package index

import (
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"tidewater/internal/model/property"
)

const bitmapPageLeaves = 64

type bitmapPage [bitmapPageLeaves]uint64

// Bitmap is an immutable set of docs; the zero value is empty. With makes a new version, which shares the unchanged
// pages, so each snapshot can have its own. A version also remembers the docs added last, so that a cached count can be
// corrected for the docs deleted since it was made (see since).
type Bitmap struct{ *bitmap }

type bitmap struct {
	pages []*bitmapPage // nil where empty
	docs  int
	last  []uint32 // the docs that were added last, in that order
	// line identifies a chain of versions, each made by With from the one before, which share the array behind last. It
	// holds the size of the newest. With on any other version starts a new chain.
	line *atomic.Int64
	// hides is how many audiences the set has the docs of (hidden.go). Cached counts are kept apart by that.
	hides property.Audience
}

// A Bitmap remembers the order of at least this many of the docs that With has added.
const rememberedDocs = 4096

// BitmapOf returns the set whose leaves have these masks. It keeps masks.
func BitmapOf(masks []uint64) Bitmap {
	b := &bitmap{line: new(atomic.Int64)}
	for _, mask := range masks {
		b.docs += bits.OnesCount64(mask)
	}
	b.pages = make([]*bitmapPage, 0, len(masks)/bitmapPageLeaves+1)
	for page := range slices.Chunk(masks, bitmapPageLeaves) {
		b.pages = append(b.pages, (*bitmapPage)(append(page, make([]uint64, bitmapPageLeaves-len(page))...)))
	}
	b.line.Store(int64(b.docs))
	return Bitmap{b}
}

// version identifies a version of a Bitmap, by its chain and its size, without keeping its pages alive.
type version struct {
	line *atomic.Int64
	docs int
}

func (b Bitmap) version() version {
	if b.bitmap == nil {
		return version{}
	}
	return version{b.line, b.docs}
}

// since returns the docs added after v, unless b does not come from v or has forgotten them.
func (b Bitmap) since(v version) (docs []uint32, ok bool) {
	if b.bitmap == nil {
		return nil, v.docs == 0
	}
	added := b.docs - v.docs
	if added < 0 || added > len(b.last) || v.docs > 0 && v.line != b.line {
		return nil, false
	}
	return b.last[len(b.last)-added:], true
}

// With returns the set with docs added.
func (b Bitmap) With(docs ...uint32) Bitmap {
	if len(docs) == 0 {
		return b
	}
	var old bitmap
	if b.bitmap != nil {
		old = *b.bitmap
	}
	size := max(len(old.pages), int(slices.Max(docs)/leafDocs/bitmapPageLeaves)+1)
	next := Bitmap{&bitmap{pages: make([]*bitmapPage, size), hides: old.hides}}
	copy(next.pages, old.pages)
	added := make([]uint32, 0, len(docs))
	for _, doc := range docs {
		if next.Has(doc) {
			continue
		}
		leaf := doc / leafDocs
		i := int(leaf / bitmapPageLeaves)
		switch page := next.pages[i]; {
		case page == nil:
			next.pages[i] = new(bitmapPage)
		case i < len(old.pages) && page == old.pages[i]:
			next.pages[i] = new(*page)
		}
		next.pages[i][leaf%bitmapPageLeaves] |= bitOf(doc)
		added = append(added, doc)
	}
	next.docs = old.docs + len(added)
	if old.line == nil || !old.line.CompareAndSwap(int64(old.docs), int64(next.docs)) {
		old.last, old.line = slices.Clip(old.last), new(atomic.Int64)
		old.line.Store(int64(next.docs))
	}
	next.last, next.line = append(old.last, added...), old.line
	if len(next.last) > 2*rememberedDocs {
		next.last = slices.Clone(next.last[len(next.last)-rememberedDocs:])
	}
	return next
}

func (b Bitmap) audiencesHidden() property.Audience {
	if b.bitmap == nil {
		return 0
	}
	return b.hides
}

// Has reports whether doc is in the set.
func (b Bitmap) Has(doc uint32) bool { return b.mask(doc/leafDocs)&bitOf(doc) != 0 }

// Len is the number of docs in the set.
func (b Bitmap) Len() int { return b.version().docs }

// All yields the docs in ascending order.
func (b Bitmap) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for leaf := uint32(0); b.bitmap != nil && int(leaf) < len(b.pages)*bitmapPageLeaves; leaf++ {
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
	if b.bitmap == nil {
		return 0
	}
	pages := b.pages
	for _, doc := range docs {
		if i := int(doc / leafDocs / bitmapPageLeaves); i < len(pages) && pages[i] != nil {
			n += int(pages[i][doc/leafDocs%bitmapPageLeaves] >> (doc % leafDocs) & 1)
		}
	}
	return n
}

// anyNear reports whether the set has a doc in the leaves of first to last.
func (b Bitmap) anyNear(first, last uint32) bool {
	for leaf := first / leafDocs; leaf <= last/leafDocs && b.bitmap != nil; leaf++ {
		if b.mask(leaf) != 0 {
			return true
		}
	}
	return false
}

func (b Bitmap) mask(leaf uint32) uint64 {
	if i := int(leaf / bitmapPageLeaves); b.bitmap != nil && i < len(b.pages) && b.pages[i] != nil {
		return b.pages[i][leaf%bitmapPageLeaves]
	}
	return 0
}

// firstDoc is the lowest doc in a leaf's mask.
func firstDoc(leaf uint32, mask uint64) uint32 {
	return leaf<<leafBits | uint32(bits.TrailingZeros64(mask))
}
