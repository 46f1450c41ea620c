package words

// foldBlocks is foldBytes for 16 bytes at a time, while so many are left. It also returns the next keep.
//
//go:noescape
func foldBlocks(out []byte, text string, keep int) (read, written, next int)
