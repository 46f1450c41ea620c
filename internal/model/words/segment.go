package words

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	segmenter "github.com/clipperhouse/uax29/v2/words"
)

// appendUnicode appends the words of any text. It finds them in the folded text by Unicode's
// rules (UAX #29), which keep an apostrophe between letters, and cut after each character
// of Chinese, hiragana, Thai and the like. A search for several of those is then a phrase.
func appendUnicode(dst []byte, start int, text string) []byte {
	if quick, ok := appendByRoles(dst, start, text); ok {
		return quick
	}
	var room [64]byte
	return appendSegments(dst, start, appendFolded(room[:0], text))
}

func appendSegments(dst []byte, start int, folded []byte) []byte {
	for segments := segmenter.FromBytes(folded); segments.Next(); {
		for rest := segments.Value(); len(rest) > 0; {
			n := wordLen(rest)
			dst, rest = appendWord(dst, start, rest[:n]), rest[n:]
		}
	}
	return dst
}

// wordLen is the length of the first word of a segment. Unicode keeps runs of katakana and
// Hangul whole, but compounds and particles are written within them, so they are cut too.
func wordLen(segment []byte) int {
	first, _ := utf8.DecodeRune(segment)
	alone := standsAlone(first)
	for i, r := range string(segment) {
		if i > 0 && (standsAlone(r) || alone && !unicode.IsMark(r)) {
			return i
		}
	}
	return len(segment)
}

func standsAlone(r rune) bool {
	const firstJamo, longVowel = 0x1100, 'ー'
	return r >= firstJamo && (r == longVowel || unicode.In(r, unicode.Han, unicode.Katakana, unicode.Hangul))
}

// appendWord appends a word, followed by its parts if it has joints. What starts with no letter or digit is no word.
func appendWord(dst []byte, start int, word []byte) []byte {
	word = bytes.TrimFunc(word, isJoint)
	if r, _ := utf8.DecodeRune(word); !unicode.IsLetter(r) && !unicode.IsNumber(r) {
		return dst
	}
	dst = endWord(dst, start)
	if !bytes.ContainsFunc(word, isJoint) {
		return append(dst, word...)
	}
	parts := bytes.FieldsFunc(word, isJoint)
	dst = appendJoined(dst, parts)
	for n := min(len(parts)-1, longestRun); n > 1; n-- {
		for i := range len(parts) - n + 1 {
			dst = appendJoined(append(dst, Also), parts[i:i+n])
		}
	}
	return append(append(dst, Also), bytes.Join(parts, []byte{Then})...)
}

// longestRun is the most parts that are joined within a longer word. It keeps the words of a text in proportion to it.
const longestRun = 3

func appendJoined(dst []byte, parts [][]byte) []byte {
	for _, part := range parts {
		dst = append(dst, part...)
	}
	return dst
}

func isJoint(r rune) bool { return r == apostrophe || r == pluralJoint }
