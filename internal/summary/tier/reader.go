package tier

import (
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/summary/entry"
)

// reader reads stored layers, whose bytes may be anything if they are in a file.
type reader struct {
	hasher  *hasher // if it is to compute nodes
	careful bool    // it believes no byte of a file without its checksum
	waits   bool    // it waits for the disk. Otherwise see fetch.go
	sparse  bool    // it then reads no pages ahead
	// Of the present reading: it has met damage, or a page that is not in memory.
	failed, missed bool

	room     []byte // what the reading has copied from files
	lacking  []lackedPage
	fromDisk int64 // how many of those the kernel lacked too
	pages    pagecache.Reader

	known, noted pageDigests // while a Pile opens a layer: those below it, and its own
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// borrow returns a careful reader that has the room of earlier ones. The caller keeps nothing that it has read, and calls giveBack.
func borrow(h *hasher, waits bool) *reader {
	lent, _ := readers.Get().(*reader)
	lent.hasher, lent.careful, lent.waits, lent.sparse = h, true, waits, false
	return lent
}

func (r *reader) giveBack() {
	const mostRoom = 256 << 10
	r.End()
	r.hasher, r.known, r.noted = nil, pageDigests{}, pageDigests{}
	if cap(r.room) <= mostRoom {
		readers.Put(r)
	}
}

func (r *reader) begin() { r.failed, r.missed, r.room = false, false, r.room[:0] }

// read runs f, which reads some layers, and reports whether what it read can be used. If not, one of them is now Damaged,
// or the reading has Missed.
func (r *reader) read(layers []*Layer, f func()) bool {
	if r.begin(); slices.ContainsFunc(layers, (*Layer).Damaged) {
		return false
	}
	f()
	runtime.KeepAlive(layers)
	return !r.failed && !r.missed
}

// Missed reports whether the last look-up failed for want of a page, which Await would read.
func (r *reader) Missed() bool { return r.missed && !r.failed }

// zeros stands in for an item of the index that cannot be read.
var zeros [blockSize]byte

// bytes returns n bytes of a layer. After a failure it returns zeros, and perhaps fewer.
func (r *reader) bytes(l *Layer, at, n uint32) []byte {
	switch {
	case uint64(at)+uint64(n) > uint64(l.sumsAt):
		if !r.missed { // otherwise the place may have come from zeros
			r.fail(l)
		}
	case l.file == nil:
		return l.data[at : at+n]
	case n == 0, r.missed && at == 0:
	case r.careful:
		if b := r.summed(l, at, at+n); b != nil {
			return b
		}
	default:
		if b := r.copy(l, at, at+n); b != nil {
			return b
		}
	}
	return zeros[:min(n, blockSize)]
}

func (r *reader) fail(l *Layer) {
	r.failed = true
	l.damaged.Store(true)
}

// copy returns some bytes of a layer's file, or nil.
func (r *reader) copy(l *Layer, from, to uint32) []byte {
	const leastRoom, readAhead = 4 << 10, 128 << 10
	at, n := l.at+uint64(from), int(to-from)
	if n > cap(r.room)-len(r.room) {
		r.room = make([]byte, 0, max(n, 2*len(r.room), leastRoom))
	}
	r.room = r.room[:len(r.room)+n]
	b := r.room[len(r.room)-n : len(r.room) : len(r.room)]
	if at%pagecache.PageBytes+uint64(n) <= pagecache.PageBytes && r.pages.CopyHeld(l.file, b, at) {
		return b
	}
	if r.pages.Stop = nil; !r.waits {
		r.pages.Stop = AtOnce // in case the page has just left
	}
	switch {
	case r.sparse || l.file.Holds(at, uint64(n)):
	case r.waits:
		r.pages.Want(l.file, at, uint64(min(readAhead, l.Size()-int(from))))
	default:
		r.lack(l, from, to)
		r.missed = true
		return nil
	}
	switch err := r.pages.Read(l.file, b, at); {
	case err == nil:
		return b
	case errors.Is(err, pagecache.ErrStopped):
		r.missed = true
	default:
		r.fail(l)
	}
	return nil
}

// summedAround widens a range of bytes to those that share checksums with it, and returns where those checksums are.
func (l *Layer) summedAround(first, end uint32) (from, to, sumsFrom, sumsTo uint32) {
	first, end = first/summedBytes, (end+summedBytes-1)/summedBytes
	return first * summedBytes, min(end*summedBytes, l.sumsAt), l.sumsAt + first*sumSize, l.sumsAt + end*sumSize
}

// summed is copy for bytes that must have their checksums.
func (r *reader) summed(l *Layer, first, end uint32) []byte {
	from, to, sumsFrom, sumsTo := l.summedAround(first, end)
	b, sums := r.copy(l, from, to), r.copy(l, sumsFrom, sumsTo)
	if b == nil || sums == nil {
		return nil
	}
	for i := 0; i < len(b); i += summedBytes {
		if number(sums, i/summedBytes) != l.checksum(from+uint32(i), b[i:min(i+summedBytes, len(b))]) {
			r.fail(l)
			return nil
		}
	}
	return b[first-from : end-from]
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
	return l.nodesAt + placeOf(depth, index)*DigestSize
}

func (r *reader) list(l *Layer, list uint32) []byte {
	return r.bytes(l, l.listsAt+list*listSize, listSize)
}

// node returns a node of the tree of the last of some layers.
func (r *reader) node(layers []*Layer, depth uint8, index uint32) Digest {
	if l := layers[len(layers)-1]; depth <= l.crest.depth() {
		return l.crest[placeOf(depth, index)]
	} else if depth <= l.Shape.depth-l.omitted {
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
	if l == r.known.layer {
		return *r.known.of(index)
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
	digest := r.hasher.page(&l.Shape, index, page, digests, below)
	if l == r.noted.layer {
		*r.noted.of(index) = digest
	}
	return digest
}
