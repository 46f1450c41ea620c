//go:build !amd64

package cpu

// Specials returns a bit for each of the bytes that a JSON string must escape. High is zero if all are ASCII.
func Specials(bytes *[64]byte) (specials, high uint64) { return specialWords(bytes) }
