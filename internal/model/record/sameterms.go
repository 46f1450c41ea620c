package record

import (
	"bytes"
	"encoding/binary"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/words"
)

// SameTerms reports whether a body is sure to have the text and tags now that it had under an earlier
// version of the tokenizer. The first differs only beyond ASCII, at apostrophes, and in our own properties.
// The others differ only in text that is words.Reread, before the fourth if it has a radical, and the second if it is words.Recased.
func SameTerms(tokenizer uint64, body []byte) bool {
	text := wire.Lent(body)
	if words.Reread(text) {
		return false
	}
	if words.Alike <= tokenizer && tokenizer <= words.BeforeReadings {
		return !bytes.Contains(body, []byte(`\u`)) && (tokenizer > words.BeforeRadicals || !words.HasRadical(text)) &&
			(tokenizer > words.Alike || !words.Recased(text))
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
