package cpu

import "encoding/binary"

// Block is room for the ascending numbers of one block of a postings list, which are all below 2³¹. What lies beyond
// them may be overwritten.
type Block = [128]uint32

// GapSlack is how many bytes must follow packed gaps, so that they can be read with wide loads.
const GapSlack = 32

// unpackGaps is UnpackGaps in plain Go. One load serves four narrow gaps.
func unpackGaps(sums []uint32, packed []byte, width uint, sum uint32) {
	width %= 32
	at, mask := uint(0), uint32(1)<<width-1
	for ; len(sums) >= 4 && width <= 14; sums, at = sums[4:], at+4*width {
		gaps := binary.LittleEndian.Uint64(packed[at/8:at/8+8]) >> (at % 8)
		a := sum + uint32(gaps)&mask + 1
		gaps >>= width
		b := a + uint32(gaps)&mask + 1
		gaps >>= width
		c := b + uint32(gaps)&mask + 1
		sum = c + uint32(gaps>>width)&mask + 1
		sums[0], sums[1], sums[2], sums[3] = a, b, c, sum
	}
	for i := range sums {
		sum += uint32(binary.LittleEndian.Uint64(packed[at/8:at/8+8])>>(at%8))&mask + 1
		sums[i] = sum
		at += width
	}
}

// countBelow is CountBelow in plain Go: a binary search in which no branch depends on the numbers.
func countBelow(b *Block, n int, v uint32) int {
	below := func(i int) int { return int(int32(b[i]-v) >> 31) }
	at := 0
	for ; n > 1; n -= n / 2 {
		at += n / 2 & below(at+n/2-1)
	}
	return at - below(at)
}
