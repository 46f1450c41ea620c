package index

import (
	"slices"
)

// In short texts every position takes one byte, whose high bits are 0. So is its lowest, if no doc has the word twice. A
// block whose positions are all such keeps only the bits between, packed from the least significant, and fills its last
// byte with ones. Readers turn them into bytes again, so nothing else knows of it.

// packing says which bits of each byte a block keeps. It takes 3 bits, and 0 is all.
type packing uint8

// packings has the lowest bit that each keeps, and how many. The narrower come first.
var packings = [8]struct{ low, width uint }{{0, 8}, {1, 4}, {1, 5}, {0, 5}, {1, 6}, {0, 6}, {0, 7}, {0, 8}}

// mostPacked is the most bytes of positions that a block packs.
const mostPacked = 1 << 10

// packingFor returns the best for the positions of one block.
func packingFor(positions []byte) packing {
	if len(positions) < 8 || len(positions) > mostPacked {
		return 0
	}
	all := le.Uint64(positions[len(positions)-8:])
	for b := positions; len(b) >= 8; b = b[8:] {
		all |= le.Uint64(b)
	}
	all |= all >> 32
	all |= all >> 16
	used := uint(uint8(all | all>>8))
	for p := packing(1); packings[p].width < 8; p++ {
		if used&^((1<<packings[p].width-1)<<packings[p].low) == 0 {
			return p
		}
	}
	return 0
}

// lanes returns masks for moving eight values of the packing's width together or apart: for the lower value of each two,
// the lower two of each four, and the lower four.
func (p packing) lanes() (one, two, four uint64) {
	width := packings[p%8].width % 8
	return (1<<width - 1) * 0x0001_0001_0001_0001, (1<<(2*width) - 1) * 0x0000_0001_0000_0001, 1<<(4*width) - 1
}

// pack appends positions that the packing suits.
func (p packing) pack(dst, positions []byte) []byte {
	if p == 0 {
		return append(dst, positions...)
	}
	low, width, end := packings[p].low%2, packings[p].width%8, len(dst)+(len(positions)*int(packings[p].width)+7)/8
	one, two, four := p.lanes()
	for ; len(positions) > 0; positions = positions[min(len(positions), 8):] {
		var v uint64
		if len(positions) >= 8 {
			v = le.Uint64(positions)
		} else {
			last := [8]byte{255, 255, 255, 255, 255, 255, 255, 255}
			copy(last[:], positions)
			v = le.Uint64(last[:])
		}
		v >>= low
		v = v&one | v>>8&one<<width
		v = v&two | v>>16&two<<(2*width)
		dst = le.AppendUint64(dst, v&four|v>>32<<(4*width))[:len(dst)+int(width)]
	}
	return dst[:end]
}

// unpackSlack is how many bytes must follow packed positions.
const unpackSlack = 8

// unpack returns the positions of a block of so many docs, in buf. Packed ends with unpackSlack other bytes.
func (p packing) unpack(buf *[]byte, packed []byte, docs int) []byte {
	low, width := packings[p].low%2, packings[p].width%8
	n := (len(packed) - unpackSlack) * 8 / int(width)
	one, two, four := p.lanes()
	*buf = slices.Grow((*buf)[:0], n+8)
	all := (*buf)[:n+8]
	for to := all; len(to) > 8; to, packed = to[8:], packed[min(int(width), len(packed)):] {
		v := le.Uint64(packed)
		v = v&four | v>>(4*width)&four<<32
		v = v&two | v>>(2*width)&two<<16
		le.PutUint64(to, (v&one|v>>width&one<<8)<<low)
	}
	if low > 0 {
		return all[:docs]
	}
	return all[:n-int(all[n-1]&1)] // the filling may look like one more, which says that another follows
}
