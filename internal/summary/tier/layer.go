package tier

import (
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
)

// Label says which layer some bytes are. It travels with them.
type Label struct {
	Shape Shape
	path  [entry.SliceBits]Digest // the siblings from the layer's root to its tier's, the lowest first
	Below Name                    // of the stack that it goes on
	Slice uint8
}

// Append encodes a label.
//
//	slice (1) | below (16) | path (60) | shape
func (l *Label) Append(dst []byte) []byte {
	dst = append(append(dst, l.Slice), l.Below[:]...)
	for i := range l.path {
		dst = append(dst, l.path[i][:]...)
	}
	return l.Shape.Append(dst)
}

// ReadLabel reads what Append wrote. The result refers to none of those bytes.
func ReadLabel(r *wire.Reader) (l Label) {
	l.Slice = uint8(r.Int(entry.Slices - 1))
	copy(l.Below[:], r.Take(len(l.Below)))
	for i := range l.path {
		copy(l.path[i][:], r.Take(DigestSize))
	}
	l.Shape = ReadShape(r)
	l.Shape.tiles = append([]byte(nil), l.Shape.tiles...)
	return l
}

// Layer is one slice of a tier, with the index that proofs need. It is immutable. The numbers of the index are
// little-endian, in four bytes, and those of what is sent are varints.
//
//	stored:  bytes sent | lists | blocks | omitted | as sent | bundles | nodes | lists | blocks | only in a file: a checksum of each 128 bytes
//	as sent: bytes of the pages | for each page: length | page
//	         for each list: blocks | for each: (after the first: its pivot, less the one before) | mark of its latest, if there are several | length | bits
//	bundle:  where the first of its pages is | the number of its first list. One more follows the last
//	nodes:   the digests of the tree, level by level from the root, down to those of bundles
//	list:    its first block, or where its length is if it has only one | blocks | digest
//	block:   where its length is | pivot | of the fork just before it: two marks | two digests
//
// A bundle is the 2^omitted pages under a stored node. Digests below that are computed when they are needed.
type Layer struct {
	data []byte // if it is on the heap
	// Otherwise it is at an offset in a file, which can rot or be cut short at any time, and may be closed once the Layer is garbage.
	file     *pagecache.File
	at       uint64
	pagesEnd uint32 // in a file: where the lists that were sent begin
	layout
	damaged atomic.Bool
	Label
	Name  Name // of its tier
	root  Digest
	crest crest
}

// layout is where the parts of a stored layer begin.
type layout struct {
	bundlesAt, nodesAt, listsAt, blocksAt, sumsAt uint32
	omitted                                       uint8
}

const (
	headerSize, bundleSize, listSize, blockSize = 16, 8, 8 + DigestSize, 16 + 2*DigestSize
	summedBytes, sumSize                        = 128, 4
	maxOmitted                                  = 2
	// MaxLayerSize bounds the Size of a layer.
	MaxLayerSize = 1 << 30
)

// ErrDamaged reports a stored layer that fails its checksums, or cannot be read.
var ErrDamaged = errors.New("a layer is damaged")

// newLayout reports whether a layer may have such a header.
func newLayout(depth uint8, sent, lists, blocks int64, omitted uint8) (l layout, ok bool) {
	if omitted > maxOmitted || depth < entry.SliceBits+omitted {
		return l, false
	}
	bundles := int64(1) << (depth - entry.SliceBits - omitted)
	nodesAt := headerSize + sent + (bundles+1)*bundleSize
	listsAt := nodesAt + (2*bundles-1)*DigestSize
	end := listsAt + lists*listSize + blocks*blockSize
	return layout{uint32(headerSize + sent), uint32(nodesAt), uint32(listsAt), uint32(listsAt + lists*listSize), uint32(end), omitted}, withSums(end) <= MaxLayerSize
}

func withSums(size int64) int64 { return size + (size+summedBytes-1)/summedBytes*sumSize }

// Size returns the bytes of the layer in a file.
func (l *layout) Size() int { return int(withSums(int64(l.sumsAt))) }

// SentSize returns the bytes of the layer as it is sent.
func (l *layout) SentSize() int { return int(l.bundlesAt - headerSize) }

// Damaged reports whether some of the layer's bytes were found to be wrong. It is then of no more use.
func (l *Layer) Damaged() bool { return l.damaged.Load() }

// checksum is that of the bytes at an offset. Those of another layer or offset do not have it.
func (l *Layer) checksum(at uint32, b []byte) uint32 {
	return uint32(xxh3.HashSeed(b, l.Shape.salt^uint64(l.Slice)<<32^uint64(at)))
}

// AppendSent appends up to n bytes of the layer as it is sent, from an offset, unless they are damaged, or
// not in memory. A Fetcher brings them there.
func (l *Layer) AppendSent(dst []byte, offset, n int) (_ []byte, ok bool) {
	r, size := borrow(nil, false), len(dst)
	defer r.giveBack()
	if !r.read([]*Layer{l}, func() {
		dst = append(dst, r.bytes(l, uint32(headerSize+offset), uint32(min(n, l.SentSize()-offset)))...)
	}) {
		return dst[:size], false
	}
	return dst, true
}

// scan gives all of a layer but its checksums to take, a piece at a time, until that fails.
func (l *Layer) scan(take func(at uint32, piece []byte) error) (err error) {
	const pieceBytes = 512 * summedBytes
	r := borrow(nil, true)
	defer r.giveBack()
	for at := uint32(0); at < l.sumsAt && err == nil; at += pieceBytes {
		var piece []byte
		if !r.read([]*Layer{l}, func() { piece = r.bytes(l, at, min(pieceBytes, l.sumsAt-at)) }) {
			return ErrDamaged
		}
		err = take(at, piece)
	}
	return err
}

// Verify reads all of a layer, and returns ErrDamaged if it is.
func (l *Layer) Verify() error { return l.scan(func(uint32, []byte) error { return nil }) }

// Store writes the Size bytes that Load takes.
func (l *Layer) Store(w io.Writer) error {
	sums := make([]byte, 0, l.Size()-int(l.sumsAt))
	err := l.scan(func(at uint32, piece []byte) error {
		for i := 0; i < len(piece); i += summedBytes {
			sums = binary.LittleEndian.AppendUint32(sums, l.checksum(at+uint32(i), piece[i:min(i+summedBytes, len(piece))]))
		}
		_, err := w.Write(piece)
		return err
	})
	if err == nil {
		_, err = w.Write(sums)
	}
	return err
}

// Extent is where in a file a layer is stored. The file must have all those bytes.
type Extent struct {
	File     *pagecache.File
	At, Size int
}

// Load returns the layer that Store wrote. It reads next to none of it: each part is checked when it is used. release, if
// not nil, runs once nothing can read the layer any more, so it may close the file.
func Load(label Label, in Extent, release func()) (*Layer, error) {
	l := &Layer{file: in.File, at: uint64(in.At), Label: label}
	if release != nil {
		runtime.AddCleanup(l, func(release func()) { release() }, release)
	}
	const summed = summedBytes + sumSize
	l.sumsAt = uint32(max(in.Size-(in.Size+summed-1)/summed*sumSize, 0))
	r, fits := borrow(nil, true), in.Size == l.Size()
	defer r.giveBack()
	r.sparse = true
	sound := fits && r.read([]*Layer{l}, func() {
		h := r.bytes(l, 0, headerSize)
		l.layout, fits = newLayout(label.Shape.depth, int64(number(h, 0)), int64(number(h, 1)), int64(number(h, 2)), uint8(number(h, 3)))
		if fits = fits && in.Size == l.Size(); fits {
			size, n := binary.Uvarint(r.bytes(l, headerSize, binary.MaxVarintLen32))
			l.pagesEnd = uint32(min(headerSize+size+uint64(max(n, 0)), uint64(l.bundlesAt)))
			l.setRoot(Digest(r.bytes(l, l.nodesAt, DigestSize)))
		}
	})
	if !sound || !fits {
		return nil, ErrDamaged
	}
	return l, nil
}

// number returns the ith of an item of the index.
func number(item []byte, i int) uint32 { return binary.LittleEndian.Uint32(item[4*i:]) }

// setRoot also sets the name of the tier to which the label's path leads.
func (l *Layer) setRoot(root Digest) {
	h := newHasher()
	defer hashers.Put(h)
	l.root = root
	for level := range uint8(entry.SliceBits) {
		root = h.parent(&l.Shape, entry.SliceBits-level, uint32(l.Slice>>level), &root, &l.path[level])
	}
	l.Name = nameOf(l.Below, &l.Shape, root)
}
