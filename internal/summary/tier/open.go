package tier

import (
	"encoding/binary"
	"fmt"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// maxBlockBytes is many times the size of any block that an owner makes.
const maxBlockBytes = 4 << 10

// Open copies a layer as it was sent to the heap, and indexes it on top of the slice that its label names, which is nil at
// the bottom. It checks only the form, and that the Size is no more than most. The caller compares its Name with a signed one.
// It waits for the disk unless a Fetcher has.
func Open(label Label, sent []byte, below *Slice, most int) (*Layer, error) {
	return open(label, sent, below, most, nil)
}

// open uses the digests of the pages below, if top has them, and leaves the layer's own there, unless top is nil.
func open(label Label, sent []byte, below *Slice, most int, top *pageDigests) (*Layer, error) {
	l := &Layer{Label: label}
	depth := label.Shape.depth
	lists, blocks, err := count(sent, 1<<(depth-entry.SliceBits))
	var fits bool
	if l.layout, fits = newLayout(depth, int64(len(sent)), lists, blocks, omittedLevels(depth, below)); err != nil || !fits || l.Size() > most ||
		below != nil && (below.Top().Shape.depth < depth || len(below.Layers) == MaxTiers) {
		return nil, fmt.Errorf("layer: %w", wire.ErrMalformed)
	}
	l.data = make([]byte, l.sumsAt)
	putNumbers(l.data, uint32(len(sent)), uint32(lists), uint32(blocks), uint32(l.omitted))
	copy(l.data[headerSize:], sent)
	h := newHasher()
	defer hashers.Put(h)
	(&indexer{Layer: l, hasher: h}).indexPages()

	var room [8]*Layer
	r, layers := borrow(h, true), append(append(room[:0], below.layers()...), l)
	defer r.giveBack()
	if top != nil {
		r.noted = pageDigests{layer: l, all: make([]Digest, 1<<(depth-entry.SliceBits))}
		if below != nil && top.all != nil && top.root == below.Top().root {
			r.known = pageDigests{layer: below.Top(), all: top.all}
		}
	}
	sound := r.read(layers, func() {
		for depth -= l.omitted; depth >= entry.SliceBits; depth-- {
			for i := range uint32(1) << (depth - entry.SliceBits) {
				r.room = r.room[:0]
				*(*Digest)(l.data[l.nodeAt(depth, i):]) = r.compute(layers, depth, uint32(l.Slice)<<(depth-entry.SliceBits)|i)
			}
		}
	})
	if !sound {
		return nil, ErrDamaged
	}
	if l.setRoot(Digest(l.data[l.nodesAt:])); top != nil {
		*top = pageDigests{root: l.root, all: r.noted.all}
	}
	return l, nil
}

// omittedLevels returns how many levels of a layer's tree are not stored. The digest of a page takes in a node of the tier
// below, so it omits two only if that takes no more than one bundle there. Otherwise the work could double with each tier.
func omittedLevels(depth uint8, below *Slice) uint8 {
	switch {
	case depth <= entry.SliceBits+5:
		return 0
	case below == nil:
		return maxOmitted
	}
	if l := below.Top(); depth >= largeDepth && (l.Shape.depth-l.omitted >= depth || l.Shape.depth-l.omitted == depth-maxOmitted) {
		return maxOmitted
	}
	return 1
}

// largeDepth is that from which a tier's size matters more than a few bytes and hashes of each proof.
const largeDepth = 18

// count checks the form of a layer as it is sent. It counts the blocks of the lists that have several.
func count(sent []byte, pageCount int) (lists, blocks int64, err error) {
	r := wire.NewReader(sent)
	pages := wire.NewReader(r.Bytes())
	for i := 0; i < pageCount && pages.Err() == nil; i++ {
		lists += int64(listsOf(pages.Bytes()))
	}
	for list := int64(0); list < lists && r.Err() == nil; list++ {
		n := max(r.Count(1), 1)
		for i := 0; i < n && r.Err() == nil; i++ {
			if n > 1 {
				blocks++
				readBlockHead(&r, i == 0)
			}
			r.Take(r.Int(maxBlockBytes))
		}
		if n > 1<<maxListDepth {
			r.Fail()
		}
	}
	if pages.Done() != nil {
		r.Fail()
	}
	return lists, blocks, r.Done()
}

// readBlockHead reads what comes before the length of one of several blocks.
func readBlockHead(r *wire.Reader, first bool) (step cells.Square, mark int64) {
	if !first {
		step = cells.Square(r.Int(int(cells.EndOfSquares)))
	}
	return step, int64(int32(r.Varint()))
}

func putNumbers(item []byte, numbers ...uint32) {
	for i, n := range numbers {
		binary.LittleEndian.PutUint32(item[4*i:], n)
	}
}

// indexer fills in the bundles, lists and blocks of a layer whose form is sound.
type indexer struct {
	*Layer
	hasher        *hasher
	in            wire.Reader // of the lists
	lists, blocks uint32      // so far
	pivot         cells.Square
}

func (x *indexer) indexPages() {
	x.in = wire.NewReader(x.data[headerSize:x.bundlesAt])
	pages, height := wire.NewReader(x.in.Bytes()), x.Shape.depth-entry.SliceBits
	end := x.position()
	for i := range uint32(1) << height {
		if i&(1<<x.omitted-1) == 0 {
			putNumbers(x.data[x.bundleAt(i):], end-uint32(pages.Len()), x.lists)
		}
		for index := range listsOf(pages.Bytes()) {
			x.indexList(listPlace{x.hasher, &x.Shape, uint32(x.Slice)<<height | i, index})
		}
	}
	putNumbers(x.data[x.nodesAt-bundleSize:], end, x.lists)
}

func (x *indexer) position() uint32 { return x.bundlesAt - uint32(x.in.Len()) }

func (x *indexer) indexList(place listPlace) {
	var d Digest
	item := x.data[x.listsAt+x.lists*listSize:]
	if n := uint32(x.in.Count(1)); n <= 1 {
		putNumbers(item, x.position(), 1)
		d = place.blockDigest(0, x.in.Bytes())
	} else {
		putNumbers(item, x.blocks, n)
		x.pivot = 0
		d, _ = x.indexBlocks(place, n, true)
	}
	copy(item[8:], d[:])
	x.lists++
}

// indexBlocks returns the digest of the next n blocks of a list, and the mark of their latest visit.
func (x *indexer) indexBlocks(place listPlace, n uint32, first bool) (Digest, int64) {
	item := x.data[x.blocksAt+(x.blocks+n/2)*blockSize:]
	if n == 1 {
		step, mark := readBlockHead(&x.in, first)
		x.pivot, x.blocks = x.pivot+step, x.blocks+1
		putNumbers(item, x.position(), uint32(x.pivot))
		return place.blockDigest(x.pivot, x.in.Bytes()), mark
	}
	var f listFork
	var sides [2]Digest
	sides[0], f.marks[0] = x.indexBlocks(place, n/2, first)
	sides[1], f.marks[1] = x.indexBlocks(place, n-n/2, false)
	f.pivot = cells.Square(number(item, 1))
	putNumbers(item[8:], uint32(f.marks[0]), uint32(f.marks[1]))
	copy(item[16:], sides[0][:])
	copy(item[16+DigestSize:], sides[1][:])
	return place.forkDigest(&f, &sides), min(f.marks[0], f.marks[1])
}
