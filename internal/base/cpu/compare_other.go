//go:build !amd64

package cpu

// CompareBytes returns a bit for each of the bytes that is less than to, and one for each that is greater.
func CompareBytes(bytes *[64]byte, to byte) (below, above uint64) { return compareWords(bytes, to) }
