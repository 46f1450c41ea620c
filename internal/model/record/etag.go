package record

import (
	"encoding/hex"

	"github.com/zeebo/xxh3"
)

// ETag names a stored body by its content, as an HTTP entity tag with its quotes.
// It is the same at every node, and after a restart or a restore.
func ETag(body []byte) string {
	sum := xxh3.Hash128(body).Bytes()
	return `"` + hex.EncodeToString(sum[:]) + `"`
}
