package record

import (
	"bytes"
	"encoding/binary"
)

// SameTerms reports whether a body is sure to have the text and tags now that it had under an earlier
// version of the tokenizer. The first differs only beyond ASCII, at apostrophes, and in our own properties.
func SameTerms(tokenizer uint64, body []byte) bool {
	for _, odd := range [...]string{"'", "`", `\u`, "tidewater:"} {
		if tokenizer != 1 || bytes.Contains(body, []byte(odd)) {
			return false
		}
	}
	var all uint64
	for ; len(body) >= 8; body = body[8:] {
		all |= binary.LittleEndian.Uint64(body)
	}
	for _, c := range body {
		all |= uint64(c)
	}
	return all&0x8080808080808080 == 0
}
