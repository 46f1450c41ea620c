// Package filter holds sets of hashed keys that may say "maybe" of an absent
// key but never "no" of a present one: Bloom filter layers whose pages can be
// proved against a Merkle root, and short append-only lists.
package filter

import (
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"
)

const (
	// PageSize is the bytes of a page: one cache line, which answers for a key.
	PageSize = 64
	// MaxPages bounds a layer to 1 GiB, or half a billion keys.
	MaxPages = 1 << 24
)

// Key is a uniform 64-bit hash.
type Key uint64

// page returns the page that answers for k, by k's high bits.
func (k Key) page(pages uint32) int {
	high, _ := bits.Mul64(uint64(k), uint64(pages))
	return int(high)
}

// pattern returns k's eight bit positions, six bits each. The keys of a page
// share their high bits, so the low ones are mixed upward.
func (k Key) pattern() uint64 { return uint64(k) * 0x9e3779b97f4a7c15 >> 16 }

// in reports whether k's bit is set in each of the page's eight words.
func (k Key) in(page []byte) bool {
	_ = page[PageSize-1]
	all, pattern := uint64(1), k.pattern()
	for at := 0; at < PageSize; at += 8 {
		all &= binary.LittleEndian.Uint64(page[at:]) >> (pattern & 63)
		pattern >>= 6
	}
	return all == 1
}

// Ref names a layer, and is all that checking a proof needs.
type Ref struct {
	Root  Digest
	Pages uint32 // from 1 to MaxPages
}

// Layer is an immutable split-block Bloom filter with its Merkle tree.
//
//	pages (64 bytes each) | digests of level 2 (16 bytes each) | of level 3 | ... | root
//
// Level 1, the digests of single pages, is cheaper to recompute than to store.
// The root is the checksum, and the manifest that names it gives the format.
type Layer struct {
	ref  Ref
	data []byte // may be unmapped once the Layer is garbage, hence the KeepAlives
}

// Open checks every byte of data against ref, and reports whether they agree.
// It does not copy data. release, if not nil, runs when data is no longer used.
func Open(ref Ref, data []byte, release func()) (*Layer, bool) {
	if release == nil {
		release = func() {}
	}
	if ref.Pages == 0 || len(data) != ref.Size() || !treeMatches(ref, data) {
		release()
		return nil, false
	}
	l := &Layer{ref: ref, data: data}
	runtime.AddCleanup(l, func(release func()) { release() }, release)
	return l, true
}

// Ref returns the layer's name.
func (l *Layer) Ref() Ref { return l.ref }

// Has reports whether k may have been added.
func (l *Layer) Has(k Key) bool {
	has := k.in(l.data[k.page(l.ref.Pages)*PageSize:])
	runtime.KeepAlive(l)
	return has
}

// AppendChunk appends those of the n bytes from offset that the layer has.
func (l *Layer) AppendChunk(dst []byte, offset, n int) []byte {
	if offset < 0 || offset > len(l.data) || n < 0 {
		return dst
	}
	dst = append(dst, l.data[offset:offset+min(n, len(l.data)-offset)]...)
	runtime.KeepAlive(l)
	return dst
}

// Builder fills a new layer.
type Builder struct {
	pages uint32
	data  []byte
}

// NewBuilder makes room for about the given number of distinct keys. The share
// of absent keys that pass is 0.09% at 16 bits a key and 0.008% at 24.
func NewBuilder(keys, bitsPerKey int) *Builder {
	pages := math.Ceil(float64(keys) * float64(bitsPerKey) / (8 * PageSize))
	ref := Ref{Pages: uint32(min(max(pages, 1), MaxPages))}
	return &Builder{pages: ref.Pages, data: make([]byte, ref.Size())}
}

// Add adds a key. Repeats are harmless.
func (b *Builder) Add(k Key) {
	page := b.data[k.page(b.pages)*PageSize:][:PageSize]
	pattern := k.pattern()
	for at := 0; at < PageSize; at += 8 {
		page[at+int(pattern&63>>3)] |= 1 << (pattern & 7)
		pattern >>= 6
	}
}

// Finish returns the layer's name and bytes, for [Open].
func (b *Builder) Finish() (Ref, []byte) {
	root := eachDigest(b.pages, b.data, func(stored []byte, d Digest) { copy(stored, d[:]) })
	return Ref{Root: root, Pages: b.pages}, b.data
}
