package cpu

// CompareBytes returns a bit for each of the bytes that is less than to, and one for each that is greater.
//
//go:noescape
func CompareBytes(bytes *[64]byte, to byte) (below, above uint64)
