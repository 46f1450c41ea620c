// Package filter holds sets of hashed keys that may say "maybe" of an absent
// key but never "no" of a present one: Bloom filter layers whose pages can be
// proved against a Merkle root, and short append-only lists.
package filter

import (
	"math"
	"runtime"
	"sync/atomic"

	"tidewater/internal/vfs"
)

const (
	// PageSize is the bytes of a page: one cache line, which answers for a key.
	PageSize = 64
	// MaxPages bounds a layer to 1 GiB, or half a billion keys.
	MaxPages = 1 << 24
)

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
	ref     Ref
	data    []byte // may fault, and be unmapped once the Layer is garbage: use it under read
	sums    []uint32
	damaged atomic.Bool
}

// Open checks every byte of data against ref, and reports whether they agree.
// It does not copy data. release, if not nil, runs when data is no longer used.
func Open(ref Ref, data []byte, release func()) (*Layer, bool) {
	if release == nil {
		release = func() {}
	}
	l, matches := &Layer{ref: ref, data: data}, false
	if ref.Pages > 0 && len(data) == ref.Size() {
		vfs.Touch(func() { l.sums, matches = checksums(data), treeMatches(ref, data) })
	}
	if !matches {
		release()
		return nil, false
	}
	runtime.AddCleanup(l, func(release func()) { release() }, release)
	return l, true
}

// Ref returns the layer's name.
func (l *Layer) Ref() Ref { return l.ref }

// Has reports whether every copy of the layer is sure to pass k.
func (l *Layer) Has(k Key) bool {
	passes, sound := l.lookUp(k)
	return sound && passes
}

// Lacks reports whether k is sure not to have been added. Of a damaged page,
// neither Has nor Lacks is true.
func (l *Layer) Lacks(k Key) bool {
	passes, sound := l.lookUp(k)
	return sound && !passes
}

// AppendChunk appends those of the n bytes from offset that the layer has, or
// none if they are damaged.
func (l *Layer) AppendChunk(dst []byte, offset, n int) []byte {
	if offset < 0 || offset > len(l.data) || n < 0 {
		return dst
	}
	end := offset + min(n, len(l.data)-offset)
	l.read(func() bool {
		if !l.intact(offset, end) {
			return false
		}
		dst = append(dst, l.data[offset:end]...)
		return true
	})
	return dst
}

// Builder fills a new layer.
type Builder struct {
	pages uint32
	data  []byte
}

// NewBuilder makes room for about the given number of distinct keys, half keys
// counting as half. At 16 bits a key, 0.09% of absent keys pass, and 2.6% of half keys.
func NewBuilder(keys, bitsPerKey int) *Builder {
	pages := math.Ceil(float64(keys) * float64(bitsPerKey) / (8 * PageSize))
	ref := Ref{Pages: uint32(min(max(pages, 1), MaxPages))}
	return &Builder{pages: ref.Pages, data: make([]byte, ref.Size())}
}

// Add adds a key. Repeats are harmless.
func (b *Builder) Add(k Key) { k.set(b.data[k.page(b.pages)*PageSize:]) }

// Finish returns the layer's name and bytes, for [Open].
func (b *Builder) Finish() (Ref, []byte) {
	root := eachDigest(b.pages, b.data, func(stored []byte, d Digest) { copy(stored, d[:]) })
	return Ref{Root: root, Pages: b.pages}, b.data
}
