package tier

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/transport/wire"
)

// Layer is one slice of a tier, on top of the same slice of the tiers below, with the index that proofs need. It is immutable.
type Layer struct {
	shape     *Shape
	below     *Layer
	sliceBits uint8
	slice     uint32
	data      []byte

	pages []pagePlace
	// nodes has the slice's tree as a heap, from index 1, down to the depth stored. Deeper nodes are hashed when they are needed.
	nodes  []Digest
	stored uint8
	lists  []list
	// digests has those of lists, end to end.
	digests []byte
	blocks  []block
}

type pagePlace struct{ at, firstList uint32 }

// list is a range of blocks. One that has a single block needs no entry in Layer.blocks, and from is then where its length is in data.
type list struct{ from, blocks uint32 }

// block is one of several. It also holds the fork just before it, if it is not the first.
type block struct {
	at    uint32
	pivot Square
	marks [2]int32
	sides [2]Digest
}

// Open indexes a layer as it was sent, and does not copy it. It stores no digests for the lowest omitted levels.
// Nothing is checked but the form: the caller compares the stack's root with the signed one.
func Open(shape *Shape, sliceBits uint8, slice uint32, data []byte, below *Layer, omitted uint8) (*Layer, error) {
	if shape.Depth < sliceBits || below != nil && below.shape.Depth < shape.Depth || 1<<(shape.Depth-sliceBits) > len(data) {
		return nil, errors.New("the layer's depth does not fit")
	}
	height := shape.Depth - sliceBits
	l := &Layer{shape: shape, below: below, sliceBits: sliceBits, slice: slice, data: data, pages: make([]pagePlace, 1<<height+1)}
	r := wire.NewReader(data)
	for i := range uint32(1) << height {
		l.pages[i].at = uint32(len(data) - r.Len())
		page := bitReader{bytes: r.Bytes()}
		for index := range int(min(page.number(0), maxLists)) {
			l.readList(&r, listPlace{shape, slice<<height | i, index})
		}
		l.pages[i+1].firstList = uint32(len(l.lists))
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("layer: %w", err)
	}
	lowest := height - min(omitted, height)
	nodes := make([]Digest, 2<<lowest)
	for i := range uint32(1) << lowest {
		nodes[1<<lowest+i] = l.node(sliceBits+lowest, slice<<lowest|i)
	}
	for level := lowest; level > 0; level-- {
		for i := range uint32(1) << (level - 1) {
			at := 1<<(level-1) + i
			nodes[at] = forkDigest(shape, sliceBits+level-1, slice<<(level-1)|i, &nodes[2*at], &nodes[2*at+1])
		}
	}
	l.nodes, l.stored = nodes, sliceBits+lowest
	return l, nil
}

func (l *Layer) readList(r *wire.Reader, place listPlace) {
	var d Digest
	if n := r.Count(1); n <= 1 {
		l.lists = append(l.lists, list{uint32(len(l.data) - r.Len()), 1})
		d = place.blockDigest(0, r.Bytes())
	} else {
		l.lists, l.blocks = append(l.lists, list{uint32(len(l.blocks)), uint32(n)}), slices.Grow(l.blocks, n)[:len(l.blocks)+n]
		var pivot Square
		d, _ = l.readBlocks(r, place, l.blocks[len(l.blocks)-n:], true, &pivot)
	}
	l.digests = append(l.digests, d[:]...)
}

// readBlocks returns the digest of some blocks of a list, and the mark of their latest visit.
func (l *Layer) readBlocks(r *wire.Reader, place listPlace, blocks []block, first bool, pivot *Square) (Digest, int64) {
	if len(blocks) == 1 {
		if !first {
			*pivot += Square(r.Int(int(endOfSquares)))
		}
		mark := int64(int32(r.Varint()))
		blocks[0].at, blocks[0].pivot = uint32(len(l.data)-r.Len()), *pivot
		return place.blockDigest(*pivot, r.Bytes()), mark
	}
	var f listFork
	var sides [2]Digest
	half := len(blocks) / 2
	sides[0], f.marks[0] = l.readBlocks(r, place, blocks[:half], first, pivot)
	sides[1], f.marks[1] = l.readBlocks(r, place, blocks[half:], false, pivot)
	f.pivot, blocks[half].sides, blocks[half].marks = blocks[half].pivot, sides, [2]int32{int32(f.marks[0]), int32(f.marks[1])}
	return place.forkDigest(&f, &sides), min(f.marks[0], f.marks[1])
}

// Size returns the bytes of the layer with its index.
func (l *Layer) Size() int {
	const pageBytes, listBytes, blockBytes = 8, 8, 40
	return len(l.data) + pageBytes*len(l.pages) + DigestSize*len(l.nodes) + listBytes*len(l.lists) + len(l.digests) + blockBytes*len(l.blocks)
}

// Root returns the digest of this slice of the stack, up to and with l.
func (l *Layer) Root() Digest { return l.nodes[1] }

func (l *Layer) bytesAt(at uint32) []byte {
	r := wire.NewReader(l.data[at:])
	return r.Bytes()
}

// page returns a page by its number in the tier, and the range of its lists.
func (l *Layer) page(index uint32) (page []byte, from, to uint32) {
	i := index & (1<<(l.shape.Depth-l.sliceBits) - 1)
	return l.bytesAt(l.pages[i].at), l.pages[i].firstList, l.pages[i+1].firstList
}

func (l *Layer) node(depth uint8, index uint32) Digest {
	if level := depth - l.sliceBits; depth <= l.stored && l.nodes != nil {
		return l.nodes[1<<level|index&(1<<level-1)]
	}
	if depth < l.shape.Depth {
		left, right := l.node(depth+1, 2*index), l.node(depth+1, 2*index+1)
		return forkDigest(l.shape, depth, index, &left, &right)
	}
	var below []byte
	if l.below != nil {
		d := l.below.node(depth, index)
		below = d[:]
	}
	page, from, to := l.page(index)
	return pageDigest(l.shape, index, page, l.digests[from*DigestSize:to*DigestSize], below)
}

// PageSize returns the bytes that a key's page takes in a proof, with the digests of its lists.
func (l *Layer) PageSize(k Key) int {
	page, from, to := l.page(k.first(l.shape.Depth))
	return 1 + len(page) + int(to-from)*DigestSize
}
