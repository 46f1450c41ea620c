//go:build !amd64

package cpu

// UnpackGaps sets the first n numbers of b. Each is the one before, or sum, plus one, plus a gap of width bits.
func UnpackGaps(b *Block, n int, packed []byte, width uint, sum uint32) {
	unpackGaps(b[:n], packed, width, sum)
}

// CountBelow returns how many of the first n numbers of b, of which there must be some, are less than v.
func CountBelow(b *Block, n int, v uint32) int { return countBelow(b, n, v) }
