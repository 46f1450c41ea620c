package tier

import (
	"encoding/binary"
	"runtime"

	"tidewater/internal/base/vfs"
	"tidewater/internal/summary/entry"
)

// reader reads stored layers, whose bytes may be anything if they are mapped.
type reader struct {
	hasher  *hasher // if it is to compute nodes
	careful bool    // it believes no mapped byte without its checksum
	failed  bool
	last    *Layer // that it touched
}

// read runs f, which reads some layers, and reports whether what it read can be used. If not, one of them is now Damaged.
func (r *reader) read(layers []*Layer, f func()) bool {
	mapped := false
	for _, l := range layers {
		if mapped = mapped || l.mapped; l.Damaged() {
			return false
		}
	}
	if r.failed = false; !mapped {
		f()
	} else {
		r.touch(f)
	}
	r.last = nil
	runtime.KeepAlive(layers)
	return !r.failed
}

// touch runs f, which may read mapped layers.
func (r *reader) touch(f func()) {
	if !vfs.Touch(f) {
		r.fail(r.last)
	}
}

func (r *reader) fail(l *Layer) {
	r.failed = true
	l.damaged.Store(true)
}

// zeros stands in for an item of the index that cannot be read.
var zeros [blockSize]byte

// bytes returns n bytes of a layer. After a failure it returns zeros, and perhaps fewer.
func (r *reader) bytes(l *Layer, at, n uint32) []byte {
	if r.last = l; uint64(at)+uint64(n) > uint64(l.sumsAt) || r.careful && l.mapped && !l.summed(at, at+n) {
		r.fail(l)
		return zeros[:min(n, blockSize)]
	}
	return l.data[at : at+n]
}

// summed reports whether some bytes have their checksums.
func (l *Layer) summed(from, to uint32) bool {
	for at := from &^ (summedBytes - 1); at < to && from < to; at += summedBytes {
		if number(l.data[l.sumsAt:], int(at/summedBytes)) != l.checksum(at, l.data[at:min(at+summedBytes, l.sumsAt)]) {
			return false
		}
	}
	return true
}

// block returns the bits of a list, or of a block of one, given where their length is. An index follows, so that is never near the end.
func (r *reader) block(l *Layer, at uint32) []byte {
	size, n := binary.Uvarint(r.bytes(l, at, binary.MaxVarintLen64))
	return r.bytes(l, at+uint32(n), uint32(min(size, maxBlockBytes)))
}

// page returns a page by its number in the tier, and the number of its first list in the layer.
func (r *reader) page(l *Layer, index uint32) (page []byte, firstList uint32) {
	bundle := r.bytes(l, l.bundleAt(index), 2*bundleSize)
	page, rest := cutPage(r.bytes(l, number(bundle, 0), number(bundle, 2)-number(bundle, 0)))
	firstList = number(bundle, 1)
	for range index & (1<<l.omitted - 1) {
		firstList += uint32(listsOf(page))
		page, rest = cutPage(rest)
	}
	return page, firstList
}

// cutPage returns the first of some pages, each of which follows its length.
func cutPage(pages []byte) (page, rest []byte) {
	size, n := binary.Uvarint(pages)
	if n <= 0 || size > uint64(len(pages)-n) {
		return nil, nil
	}
	return pages[n:][:size], pages[n:][size:]
}

// bundleAt returns where the bundle of a page is in the index.
func (l *Layer) bundleAt(page uint32) uint32 {
	return l.bundlesAt + page&(1<<(l.Shape.depth-entry.SliceBits)-1)>>l.omitted*bundleSize
}

// nodeAt returns where a stored node is.
func (l *Layer) nodeAt(depth uint8, index uint32) uint32 {
	before := uint32(1)<<(depth-entry.SliceBits) - 1
	return l.nodesAt + (before+index&before)*DigestSize
}

func (r *reader) list(l *Layer, list uint32) []byte {
	return r.bytes(l, l.listsAt+list*listSize, listSize)
}

// node returns a node of the tree of the last of some layers.
func (r *reader) node(layers []*Layer, depth uint8, index uint32) Digest {
	if l := layers[len(layers)-1]; depth <= l.Shape.depth-l.omitted {
		return Digest(r.bytes(l, l.nodeAt(depth, index), DigestSize))
	}
	return r.compute(layers, depth, index)
}

// compute is node for one that is not stored, or not yet.
func (r *reader) compute(layers []*Layer, depth uint8, index uint32) Digest {
	l, lower := layers[len(layers)-1], layers[:len(layers)-1]
	if depth < l.Shape.depth {
		left, right := r.node(layers, depth+1, 2*index), r.node(layers, depth+1, 2*index+1)
		return r.hasher.fork(&l.Shape, depth, index, &left, &right)
	}
	var below []byte
	if len(lower) > 0 {
		d := r.node(lower, depth, index)
		below = d[:]
	}
	page, first := r.page(l, index)
	digests := make([]byte, 0, 4*DigestSize)
	for i := range uint32(listsOf(page)) {
		digests = append(digests, r.list(l, first+i)[8:]...)
	}
	return r.hasher.page(&l.Shape, index, page, digests, below)
}
