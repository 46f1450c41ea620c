package words

import (
	"slices"
	"unicode/utf8"
)

// simple folds the bytes that need no look at their neighbours: to a small letter, a digit or a space. The rest are 0.
var simple = func() (folded [256]byte) {
	for c := range byte(utf8.RuneSelf) {
		switch {
		case isAlphanumeric(c):
			folded[c] = c | 0x20 // digits have that bit already
		case c != '\'' && c != '`' && c != '&':
			folded[c] = ' '
		}
	}
	return folded
}()

// appendSimple appends the simple bytes that text starts with, and returns how many those are. It keeps a space only after a word.
func appendSimple(dst []byte, text string, inWord bool) (_ []byte, n int) {
	dst = slices.Grow(dst, len(text))
	keep := 0
	if inWord {
		keep = 1
	}
	out := dst[len(dst):][:len(text)]
	read, written, keep := foldBlocks(out, text, keep)
	n, size := foldBytes(out[written:], text[read:], keep)
	return dst[:len(dst)+written+size], read + n
}

// foldBytes does that into out, which is no shorter than text. Keep is 1 after a word, and otherwise 0.
// It has no branch for spaces, which would go wrong at each word's end.
func foldBytes(out []byte, text string, keep int) (read, written int) {
	for ; read < len(text) && simple[text[read]] != 0; read++ {
		c := simple[text[read]]
		letter := int(' '-int32(c)) >> 8 & 1
		out[written], written, keep = c, written+(letter|keep), letter
	}
	return read, written
}
