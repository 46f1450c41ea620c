//go:build !amd64

package words

// foldBlocks leaves all the work to foldBytes.
func foldBlocks(_ []byte, _ string, keep int) (read, written, next int) { return 0, 0, keep }
