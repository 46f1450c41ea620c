package cpu

import "encoding/binary"

// specialWords is Specials in plain Go, which takes eight bytes at a time.
func specialWords(bytes *[64]byte) (specials, high uint64) {
	const ones = 0x0101010101010101
	for i := len(bytes) - 8; i >= 0; i -= 8 {
		v := binary.LittleEndian.Uint64(bytes[i:])
		specials = specials<<8 | bytesBelow(v, ' '*ones) | bytesBelow(v^'"'*ones, ones) | bytesBelow(v^'\\'*ones, ones)
		high |= v & (0x80 * ones)
	}
	return specials, high
}
