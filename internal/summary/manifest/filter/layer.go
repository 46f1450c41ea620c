// Package filter holds sets of hashed keys that may say "maybe" of an absent key but never "no" of a
// present one: layers, which store a little with each key and whose pages can be proved against a
// Merkle root, and short append-only lists.
package filter

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/cpu"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

const (
	// pageKeys is how many keys a page has on average, in about 100 bytes. A proof carries one page,
	// and each page costs 13 bytes besides its keys.
	pageKeys = 56
	// MaxPages is the most pages in a layer.
	MaxPages = 1 << 22
	// MaxBytes is the largest size of a layer.
	MaxBytes = 1 << 30

	// maxUsedPage is the largest page of a layer that searches use, which is several hundred times the average.
	maxUsedPage = 64 << 10

	offsetSize = 4
	blockSize  = 4096
	warmBytes  = 512
)

// Ref names a layer, and is all that checking a proof needs.
type Ref struct {
	Root         Digest
	Pages, Bytes uint32
}

// Size returns the bytes of the layer as it is stored and fetched.
func (r Ref) Size() int { return int(r.Bytes) }

// Valid reports whether a layer could have these sizes.
func (r Ref) Valid() bool {
	return 1 <= r.Pages && r.Pages <= MaxPages && int(r.Pages)*offsetSize+treeSize(r.Pages) <= r.Size() && r.Bytes <= MaxBytes
}

// PageOf returns the page that answers for k, in a layer of so many.
func PageOf(k summary.Key, pages uint32) int {
	const below = 64 - summary.PositionBits
	page, _ := bits.Mul64(uint64(k)>>below<<(below+summary.SliceBits), uint64(pages))
	return int(page)
}

// Layer is an immutable filter of the keys of one slice, with its Merkle tree.
//
//	where each page ends (u32 each) | pages (page.go) | digests of level 2 (16 bytes each) | of level 3 | ... | root
//
// Level 1, the digests of single pages, is cheaper to recompute than to send.
// The root is the checksum, and the manifest that names it gives the format.
//
// A layer's file can rot or be cut short long after it was opened. So Open leaves checksums on the heap,
// and nothing is believed without its own. The tree could do the same for a dozen SHA-256 sums a look-up.
type Layer struct {
	ref                 Ref
	data                []byte // may fault, and be unmapped once the Layer is garbage: use it under read
	pageSums, blockSums []uint32
	leaves              []byte // level 1, or nil; see maxLeaves
	largestPage         int
	damaged             atomic.Bool
}

func checksum(b []byte) uint32 { return uint32(xxh3.Hash(b)) }

// Open checks every byte of data against ref, and reports whether they agree.
// It does not copy data. release, if not nil, runs when data is no longer used.
func Open(ref Ref, data []byte, release func()) (*Layer, bool) {
	l := &Layer{ref: ref, data: data}
	return l.opened(ref.Valid() && len(data) == ref.Size() && l.read(l.check), release)
}

// Moved is Open for a copy of l's bytes. It checks them against l's checksums, in a fraction of the time.
func (l *Layer) Moved(data []byte, release func()) (*Layer, bool) {
	moved := &Layer{ref: l.ref, data: data, pageSums: l.pageSums, blockSums: l.blockSums, leaves: l.leaves, largestPage: l.largestPage}
	return moved.opened(len(data) == len(l.data) && moved.read(func() bool { return moved.soundBlocks(0, len(data)) }), release)
}

// soundBlocks reports whether the blocks that hold some bytes have their checksums.
func (l *Layer) soundBlocks(offset, end int) bool {
	for at := offset / blockSize; at*blockSize < end; at++ {
		if l.blockSums[at] != checksum(l.data[at*blockSize:min((at+1)*blockSize, len(l.data))]) {
			return false
		}
	}
	return true
}

// opened returns l if it is sound, and sees to release.
func (l *Layer) opened(sound bool, release func()) (*Layer, bool) {
	switch {
	case release == nil:
	case sound:
		runtime.AddCleanup(l, func(release func()) { release() }, release)
	default:
		release()
	}
	if !sound {
		return nil, false
	}
	return l, true
}

func (l *Layer) check() bool {
	l.sum()
	same := l.pageEnd(int(l.ref.Pages)-1) == len(l.data)-treeSize(l.ref.Pages)
	root := l.eachDigest(func(stored []byte, d Digest) { same = same && Digest(stored) == d })
	return same && root == l.ref.Root
}

func (l *Layer) sum() {
	sums := make([]uint32, l.ref.Pages, int(l.ref.Pages)+len(l.data)/blockSize+1)
	for i := range sums {
		sums[i], l.largestPage = checksum(l.page(i)), max(l.largestPage, len(l.page(i)))
	}
	for block := range slices.Chunk(l.data, blockSize) {
		sums = append(sums, checksum(block))
	}
	l.pageSums, l.blockSums = sums[:l.ref.Pages], sums[l.ref.Pages:]
}

func (l *Layer) pageEnd(i int) int {
	if i < 0 {
		return int(l.ref.Pages) * offsetSize
	}
	return int(binary.LittleEndian.Uint32(l.data[i*offsetSize:]))
}

// page returns nothing if its offsets make no sense.
func (l *Layer) page(i int) []byte {
	if from, to := l.pageEnd(i-1), l.pageEnd(i); from <= to && to <= len(l.data) {
		return l.data[from:to]
	}
	return nil
}

// read runs check, which reads l.data, and reports whether it returned true.
func (l *Layer) read(check func() bool) (sound bool) {
	if !vfs.Touch(func() { sound = check() }) || !sound {
		l.damaged.Store(true)
	}
	runtime.KeepAlive(l)
	return sound
}

// Ref returns the layer's name.
func (l *Layer) Ref() Ref { return l.ref }

// Usable reports whether a search may consult l, which may be nil. A look-up or a proof copies and hashes whole pages,
// outside any deadline. So a layer with a huge page proves nothing, and its owner is asked.
func (l *Layer) Usable() bool { return l != nil && l.largestPage <= maxUsedPage }

// Damaged reports whether a read has found the layer changed since it was opened.
// Its holder should then replace it. Its sound pages still answer.
func (l *Layer) Damaged() bool { return l.damaged.Load() }

// AppendPage appends a copy of a page, so that the bytes checked are the bytes used, and reports whether it is sound.
func (l *Layer) AppendPage(dst []byte, i int) (_ []byte, sound bool) {
	start := len(dst)
	sound = l.read(func() bool {
		dst = append(dst, l.page(i)...)
		return checksum(dst[start:]) == l.pageSums[i]
	})
	return dst, sound
}

// Page names a page of a layer.
type Page struct {
	Layer *Layer
	At    int
}

// Warm prefetches what AppendPage will read of some pages, so that their cache misses overlap.
func Warm(pages []Page) {
	for _, p := range pages {
		cpu.Prefetch(p.Layer.data[max(p.At-1, 0)*offsetSize : (p.At+1)*offsetSize])
		cpu.PrefetchAt(&p.Layer.pageSums[p.At])
	}
	vfs.Touch(func() { // AppendPage meets any fault again, and reports it
		for _, p := range pages {
			page := p.Layer.page(p.At)
			cpu.Prefetch(page[:min(len(page), warmBytes)])
		}
	})
	runtime.KeepAlive(pages)
}

// AppendChunk appends those of the n bytes from offset that the layer has, or none if they are damaged.
func (l *Layer) AppendChunk(dst []byte, offset, n int) []byte {
	if offset < 0 || offset > len(l.data) || n < 0 {
		return dst
	}
	end := offset + min(n, len(l.data)-offset)
	l.read(func() bool {
		if !l.soundBlocks(offset, end) {
			return false
		}
		dst = append(dst, l.data[offset:end]...)
		return true
	})
	return dst
}

// PagesFor returns the pages of each layer of a filter that has so many keys in all its slices.
func PagesFor(keys int) uint32 { return uint32(min(keys/(summary.Slices*pageKeys)+1, MaxPages)) }

// Builder makes the layers of one filter, a layer for each slice.
type Builder struct {
	owner  wire.NodeID
	pages  uint32
	page   pageWriter
	at     int // the page being written
	data   []byte
	layers []*Layer // those that are finished
}

// NewBuilder starts a filter whose layers have that many pages each.
func NewBuilder(owner wire.NodeID, pages uint32) *Builder {
	return &Builder{owner: owner, pages: pages, data: make([]byte, pages*offsetSize)}
}

// Add adds a key, with its grade if it is Placed, and with a value of up to MaxValue bytes if it is a Term. Keys must come in order.
func (b *Builder) Add(k summary.Key, grade Grade, value []byte) {
	for slice, page := k.Slice(), PageOf(k, b.pages); len(b.layers) < slice || b.at < page; {
		b.endPage()
	}
	b.page.add(k, grade, value)
}

func (b *Builder) endPage() {
	b.data = b.page.flush(b.data, b.owner)
	binary.LittleEndian.PutUint32(b.data[b.at*offsetSize:], uint32(len(b.data)))
	if b.at++; b.at < int(b.pages) {
		return
	}
	data := append(make([]byte, 0, len(b.data)+treeSize(b.pages)), b.data...)
	l := &Layer{ref: Ref{Pages: b.pages, Bytes: uint32(cap(data))}, data: data[:cap(data)]}
	l.ref.Root = l.eachDigest(func(stored []byte, d Digest) { copy(stored, d[:]) })
	l.sum()
	b.layers, b.at, b.data = append(b.layers, l), 0, b.data[:b.pages*offsetSize]
}

// Finish returns the layers, on the heap.
func (b *Builder) Finish() [summary.Slices]*Layer {
	for len(b.layers) < summary.Slices {
		b.endPage()
	}
	return [summary.Slices]*Layer(b.layers)
}
