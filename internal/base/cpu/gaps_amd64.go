package cpu

import features "golang.org/x/sys/cpu"

// widestGaps is the most bits for which eight gaps fit in one load of 16 bytes.
const widestGaps = 16

// spreading says how to put eight gaps of some width in a lane each: which bytes a lane takes, and how far it shifts them.
type spreading struct {
	bytes  [8][4]byte
	shifts [8]uint32
}

var spreadings = func() (all [widestGaps + 1]spreading) {
	for width := range all {
		for lane := range 8 {
			first := byte(lane * width / 8)
			all[width].bytes[lane], all[width].shifts[lane] = [4]byte{first, first + 1, first + 2, first + 3}, uint32(lane*width%8)
		}
	}
	return all
}()

// UnpackGaps sets the first n numbers of b. Each is the one before, or sum, plus one, plus a gap of width bits.
func UnpackGaps(b *Block, n int, packed []byte, width uint, sum uint32) {
	if !features.X86.HasAVX2 || width > widestGaps || n == 0 {
		unpackGaps(b[:n], packed, width, sum)
		return
	}
	_, _ = b[n-1], packed[uint(n-1)/8*width+15]
	unpackGapsAVX2(b, n, &packed[0], width, sum, &spreadings[width])
}

// CountBelow returns how many of the first n numbers of b, of which there must be some, are less than v.
func CountBelow(b *Block, n int, v uint32) int {
	const atOnce = 64
	if !features.X86.HasAVX2 || n < atOnce {
		return countBelow(b, n, v)
	}
	skipped := (n - atOnce) & int(int32(b[atOnce-1]-v)>>31)
	return skipped + countBelowAVX2((*[atOnce]uint32)(b[skipped:]), v)
}

//go:noescape
func unpackGapsAVX2(b *Block, n int, packed *byte, width uint, sum uint32, how *spreading)

//go:noescape
func countBelowAVX2(numbers *[64]uint32, v uint32) int
