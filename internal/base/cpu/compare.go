package cpu

import "encoding/binary"

// compareWords is CompareBytes in plain Go, which takes eight bytes at a time.
func compareWords(bytes *[64]byte, to byte) (below, above uint64) {
	bound := uint64(to) * 0x0101010101010101
	for i := len(bytes) - 8; i >= 0; i -= 8 {
		v := binary.LittleEndian.Uint64(bytes[i:])
		below, above = below<<8|bytesBelow(v, bound), above<<8|bytesBelow(bound, v)
	}
	return below, above
}

// bytesBelow has a bit for each byte of a that is less than the same byte of b.
func bytesBelow(a, b uint64) uint64 {
	const tops = 0x8080808080808080
	lowBitsBelow := ^((a | tops) - b&^tops)
	return (b&^a | lowBitsBelow&^(a^b)) & tops >> 7 * 0x0102040810204080 >> 56
}
