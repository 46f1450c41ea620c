package index

import (
	"math/bits"
	"slices"

	"tidewater/internal/base/cpu"
)

// cursor reads a postings list, forwards only. It touches nothing until the
// first seek, and then only the blocks in which seeks land.
type cursor struct {
	pages *pages
	list  list
	// skips is the offset of the list's skips, and blocks their number. They are 0 until the first seek.
	skips  uint64
	blocks int
	last   uint32 // the list's last doc
	next   int    // the first block not yet passed; negative when there is none

	skipWindow, blockWindow window
	shared                  *window // in place of blockWindow, for a long block

	apart          bool    // the list's positions lie before its blocks
	warmed         uint64  // the offset up to which blocks have been prefetched
	warmSkips      uint64  // the last chunk of skips that was prefetched
	first          uint64  // the offset of the first block
	unread         extent  // the positions of the block, until they are needed
	packing        packing // of those
	positionWindow window
	unpacked       []byte

	i, n      int    // the cursor is at docs[i] of docs[:n]
	positions []byte // of docs[passed:n]
	passed    int
	docs      [maxBlockDocs]uint32
}

func (c *cursor) reset(s *reader, l list) {
	c.blockWindow.stream.hurries, c.positionWindow.stream.hurries = false, false
	c.shared, c.apart, c.unread = nil, s.layout.packed(), extent{}
	c.skipWindow.list, c.blockWindow.list, c.positionWindow.list = l.extent, l.extent, l.positions
	c.pages, c.list, c.blocks, c.next, c.i, c.n, c.warmed = &s.pages, l, 0, 0, 0, 0, 0
}

// warm prefetches what the first seek reads: the docs of a short list, or the skips of a longer one.
func (c *cursor) warm() {
	if l := c.list; l.docs <= shortList {
		c.pages.warm(l.At, min(l.Len, 2*uint64(l.docs)))
	} else {
		n := min(uint64(l.docs)/shortList*skipBytes+4, chunkBytes, l.Len)
		c.pages.warm(l.At+l.Len-n, n)
	}
}

// seek moves to the first doc at or after doc and returns it, or exhausted.
func (c *cursor) seek(doc uint32) uint32 {
	if !c.reach(doc) {
		return exhausted
	}
	const near = 8
	i := c.i
	if i+near < c.n && c.docs[i+near] < doc {
		i = c.before(doc)
	}
	for c.docs[i] < doc {
		i++
	}
	c.i = i
	return c.docs[i]
}

// reach moves to the block that has the first doc at or after doc, if any does.
func (c *cursor) reach(doc uint32) bool { return c.n > 0 && c.docs[c.n-1] >= doc || c.load(doc) }

// mask returns the list's docs in a leaf, and stays at the first of them.
func (c *cursor) mask(leaf uint32) (mask uint64) {
	if c.seek(leaf<<leafBits)>>leafBits != leaf {
		return 0
	}
	for _, doc := range c.docs[c.i:c.n] {
		if doc>>leafBits != leaf {
			break
		}
		mask |= bitOf(doc)
	}
	return mask
}

// count returns how many of the list's docs in [from, to) are not deleted.
func (c *cursor) count(from, to uint32, deleted Bitmap) (n int64) {
	for from < to && c.seek(from) < to {
		docs := c.docs[c.i:c.n]
		if docs[len(docs)-1] >= to {
			end, _ := slices.BinarySearch(docs, to)
			docs = docs[:end]
		}
		n += int64(len(docs) - deleted.countOf(docs))
		// A whole block from which nothing is deleted need not be decoded.
		for from = c.docs[c.n-1] + 1; c.next > 0 && c.next < c.blocks; c.next++ {
			last := c.lastDoc(c.next)
			if last >= to || deleted.anyNear(from, last) {
				break
			}
			at := c.first + uint64(c.end(c.next-1))
			n, from = n+int64(c.pages.read(&c.blockWindow, at, 1)[0]), last+1
		}
	}
	return n
}

// load decodes the block that holds the first doc at or after doc, if any does.
func (c *cursor) load(doc uint32) bool {
	c.i, c.n, c.passed = 0, 0, 0
	switch {
	case c.next < 0 || c.list.docs == 0:
		return false
	case c.list.docs <= shortList:
		c.decodeShort()
		c.next = -1
		return c.docs[c.n-1] >= doc
	case c.blocks == 0:
		c.readEnd()
	}
	if doc > c.last || c.next == c.blocks {
		c.next = -1
		return false
	}
	block, ahead := c.next, uint64(4*chunkBytes) // a reader that takes the very next block is likely to go on
	floor, last, start, end := c.about(block)
	if last < doc {
		block, ahead = c.findBlock(doc), 2*chunkBytes
		floor, _, start, end = c.about(block)
	}
	if to := min(c.first+uint64(end)+ahead, c.skips); to > c.warmed {
		from := max(c.first+uint64(start), c.warmed)
		c.pages.prefetch(extent{from, min(to-from, ahead+2*chunkBytes)})
		c.warmed = (to + chunkBytes - 1) &^ (chunkBytes - 1)
		if next := (c.skips+uint64(block)*skipBytes)/chunkBytes + 1; next != c.warmSkips && next*chunkBytes < c.list.At+c.list.Len {
			c.pages.prefetch(extent{next * chunkBytes, 1})
			c.warmSkips = next
		}
	}
	// Skips and terms follow the last block, so there is always more to read.
	c.decodeBlock(c.readBlock(c.first+uint64(start), uint64(end-start)+cpu.GapSlack), floor)
	c.next = block + 1
	return true
}

// readEnd reads where a long list has its blocks and skips.
func (c *cursor) readEnd() {
	end := c.list.At + c.list.Len - 4
	c.blocks = int(le.Uint32(c.pages.read(&c.skipWindow, end, 4)))
	c.skips = end - uint64(c.blocks)*skipBytes
	c.first, c.last = c.skips-uint64(c.end(c.blocks-1)), c.lastDoc(c.blocks-1)
}

// about returns the least doc that a block could have, its last one, and where it starts and ends.
func (c *cursor) about(block int) (floor, last, start, end uint32) {
	if block == 0 {
		return 0, c.lastDoc(0), 0, c.end(0)
	}
	skips := (*[2 * skipBytes]byte)(c.pages.read(&c.skipWindow, c.skips+uint64(block-1)*skipBytes, 2*skipBytes))
	return le.Uint32(skips[:]) + 1, le.Uint32(skips[skipBytes:]), le.Uint32(skips[4:]), le.Uint32(skips[skipBytes+4:])
}

// longBlock is the size from which cursors share a block. A search has a cursor for each time that it names a word, and a block has all positions of its docs.
const longBlock = 16 << 10

func (c *cursor) readBlock(at, n uint64) (block []byte) {
	if n < longBlock {
		return c.pages.read(&c.blockWindow, at, n)
	}
	c.shared, block = c.pages.readShared(at, n)
	return block
}

func (c *cursor) skip(block int) []byte {
	return c.pages.read(&c.skipWindow, c.skips+uint64(block)*skipBytes, skipBytes)
}

func (c *cursor) lastDoc(block int) uint32 { return le.Uint32(c.skip(block)) }
func (c *cursor) end(block int) uint32     { return le.Uint32(c.skip(block)[4:]) }

// findBlock returns the first block from c.next on whose last doc is at or after doc, or c.blocks. It gallops, since
// most seeks are short and each chunk of skips must be checked.
func (c *cursor) findBlock(doc uint32) int {
	low, high := c.next, c.next
	if doc > c.last {
		return c.blocks
	}
	// Most words are spread evenly, so a long seek first tries a little short of where it would then land.
	if low < c.blocks && c.lastDoc(low) < doc {
		reached := c.lastDoc(low)
		ahead := int(uint64(doc-reached) * uint64(c.blocks-1-low) / uint64(c.last-reached))
		if guess := low + ahead - ahead/64 - 1; ahead > chunkBytes/skipBytes && c.lastDoc(guess) < doc {
			low = guess
		}
		low, high = low+1, low+1
	}
	// The skips that are in the window need no check, and a scan of them has one branch to mispredict.
	if low < c.blocks {
		for skips := c.pages.readOn(&c.skipWindow, c.skips+uint64(low)*skipBytes, skipBytes); len(skips) >= skipBytes; skips = skips[skipBytes:] {
			if le.Uint32(skips) >= doc { // as that of the last block is
				return low
			}
			low++
		}
		high = low
	}
	for step := 1; high < c.blocks && c.lastDoc(high) < doc; step *= 4 {
		low, high = high+1, min(high+step, c.blocks)
	}
	for low < high {
		if middle := (low + high) / 2; c.lastDoc(middle) < doc {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (c *cursor) decodeShort() {
	b := c.readBlock(c.list.At, c.list.Len)
	var gap, floor uint64
	for i := range c.list.docs {
		gap, b = uvarint(b)
		c.docs[i] = uint32(floor + gap)
		floor += gap + 1
	}
	c.n, c.positions = int(c.list.docs), b
}

// decodeBlock takes a block with the cpu.GapSlack bytes that follow it.
func (c *cursor) decodeBlock(block []byte, floor uint32) {
	n, width := int(block[0]), uint(block[1]%(1<<widthBits))
	c.packing = packing(block[1] >> widthBits)
	size := (uint(n)*width + 7) / 8
	packed := block[2:]
	if c.apart {
		c.unread.At, packed = uvarint(packed)
		c.unread.Len, packed = uvarint(packed)
	}
	c.n, c.positions = n, packed[size:len(packed)-cpu.GapSlack]
	cpu.UnpackGaps(&c.docs, n, packed, width, floor-1)
}

// before returns how many docs of the block in hand are less than doc.
func (c *cursor) before(doc uint32) int { return cpu.CountBelow(&c.docs, c.n, doc) }

// blockPositions returns the positions of the docs of the block that have not been passed.
func (c *cursor) blockPositions() []byte {
	if e := c.unread; e.Len >= longBlock {
		c.shared, c.positions = c.pages.readShared(c.list.positions.At+e.At, e.Len)
	} else if e.Len > 0 && c.packing != 0 {
		c.positions = c.packing.unpack(&c.unpacked, c.pages.read(&c.positionWindow, c.list.positions.At+e.At, e.Len+unpackSlack), c.n)
	} else if e.Len > 0 {
		c.positions = c.pages.read(&c.positionWindow, c.list.positions.At+e.At, e.Len)
	}
	c.unread.Len = 0
	return c.positions
}

// rawPositions returns the encoded positions of the current doc. It may be
// called once for each doc, and never for a tag.
func (c *cursor) rawPositions() []byte {
	b := c.blockPositions()
	if c.passed < c.i {
		b = c.skipPositions()
	}
	n := positionsLen(b)
	c.positions = b[n:]
	c.passed++
	return b[:n]
}

// skipPositions returns the positions of the block from the current doc on.
func (c *cursor) skipPositions() []byte {
	b := skipPositions(c.blockPositions(), c.i-c.passed)
	c.passed = max(c.passed, c.i)
	return b
}

// skipPositions returns what follows the positions of so many docs.
func skipPositions(b []byte, docs int) []byte {
	for docs > 0 {
		if len(b) < 8 || le.Uint64(b)&byteTops != 0 {
			b, docs = b[positionsLen(b):], docs-1
			continue
		}
		// Eight numbers of one byte each are looked at together: an even one ends a doc.
		ends := eachByte &^ le.Uint64(b)
		if n := bits.OnesCount64(ends); n < docs {
			b, docs = b[8:], docs-n
			continue
		}
		for ; docs > 1; docs-- {
			ends &= ends - 1
		}
		return b[bits.TrailingZeros64(ends)/8+1:]
	}
	return b
}

// positionsLen is the length of the first doc's positions in b.
func positionsLen(b []byte) (n int) {
	for more := true; more; n++ {
		more = b[n]&1 != 0
		for b[n] >= 0x80 {
			n++
		}
	}
	return n
}

// use sums up how a doc has the scored words: the highest count of any one of them, and the last position of any.
type use struct{ times, last uint32 }

// noteUses updates uses with the cursor's word, for each doc of a leaf. It may be called once for each leaf.
func (c *cursor) noteUses(leaf uint32, uses *[leafDocs]use) {
	if c.seek(leaf<<leafBits)>>leafBits != leaf {
		return
	}
	b, i := c.skipPositions(), c.i
	for ; i < c.n && c.docs[i]>>leafBits == leaf; i++ {
		var times, last uint32
		for v := uint64(1); v&1 != 0; times, last = times+1, last+uint32(v>>1) {
			if v = uint64(b[0]); v < 0x80 {
				b = b[1:]
			} else {
				v, b = uvarint(b)
			}
		}
		u := &uses[c.docs[i]%leafDocs]
		u.times, u.last = max(u.times, times), max(u.last, last)
	}
	c.positions, c.passed = b, i
}

// appendPositions appends the positions of the word in doc, under the rules of rawPositions.
func (c *cursor) appendPositions(dst []uint32, doc uint32) []uint32 {
	if c.seek(doc) != doc {
		return dst
	}
	var v, position uint64
	for b := c.rawPositions(); len(b) > 0; {
		v, b = uvarint(b)
		position += v >> 1
		dst = append(dst, uint32(position))
	}
	return dst
}
