package record

import (
	"bytes"
	"encoding/binary"

	"tidewater/internal/model/words"
)

// SameTerms reports whether a body is sure to have the text and tags now that it had under an earlier
// version of the tokenizer. The first differs only beyond ASCII, at apostrophes, and in our own properties.
// The second differs only in text that is words.Recased or has a radical, and the third only in the latter.
func SameTerms(tokenizer uint64, body []byte) bool {
	if tokenizer == words.Alike || tokenizer == words.BeforeRadicals {
		text := string(body)
		return !bytes.Contains(body, []byte(`\u`)) && !words.HasRadical(text) && (tokenizer != words.Alike || !words.Recased(text))
	}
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
