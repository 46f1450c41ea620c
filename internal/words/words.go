// Package words splits text into the folded words that records and queries
// are matched by. Pruning and matching must both use it.
package words

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Version changes whenever some text would give different words or tags.
const Version = 1

// Append appends the words of text, joined by one space. A word is a run of
// letters and digits, folded so that case and accents do not count.
func Append(dst []byte, text string) []byte {
	start := len(dst)
	for i := 0; i < len(text); {
		c := text[i]
		switch {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9':
			dst = append(dst, c)
		case 'A' <= c && c <= 'Z':
			dst = append(dst, c+('a'-'A'))
		case c < utf8.RuneSelf:
			dst = endWord(dst, start)
		default:
			from := i
			for i < len(text) && text[i] >= utf8.RuneSelf {
				i++
			}
			dst = appendUnicode(dst, start, text[from:i])
			continue
		}
		i++
	}
	if len(dst) > start && dst[len(dst)-1] == ' ' {
		dst = dst[:len(dst)-1]
	}
	return dst
}

func inWord(dst []byte, start int) bool { return len(dst) > start && dst[len(dst)-1] != ' ' }

func endWord(dst []byte, start int) []byte {
	if inWord(dst, start) {
		return append(dst, ' ')
	}
	return dst
}

func appendUnicode(dst []byte, start int, run string) []byte {
	// Symbols go first: decomposing "™" would add "tm" to the word before it.
	run = strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.L, unicode.N, unicode.M, ignored) {
			return r
		}
		return ' '
	}, run)
	for _, r := range cases.Fold().String(norm.NFKD.String(run)) {
		switch {
		case unicode.Is(ignored, r):
		case unicode.IsLetter(r), unicode.IsNumber(r):
			dst = utf8.AppendRune(dst, withoutStroke(r))
		case unicode.IsMark(r) && inWord(dst, start):
			dst = utf8.AppendRune(dst, r)
		default:
			dst = endWord(dst, start)
		}
	}
	return dst
}

// ignored holds accents, optional vowel points and invisible joiners. Other
// marks, such as the vowel signs of Indic scripts, are part of a spelling.
var ignored = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x00ad, Hi: 0x00ad, Stride: 1}, // soft hyphen
	{Lo: 0x0300, Hi: 0x036f, Stride: 1},
	{Lo: 0x0591, Hi: 0x05bd, Stride: 1}, // Hebrew points
	{Lo: 0x05c1, Hi: 0x05c2, Stride: 1},
	{Lo: 0x064b, Hi: 0x065f, Stride: 1}, // Arabic vowels
	{Lo: 0x1ab0, Hi: 0x1aff, Stride: 1},
	{Lo: 0x1dc0, Hi: 0x1dff, Stride: 1},
	{Lo: 0x200c, Hi: 0x200d, Stride: 1}, // joiners
	{Lo: 0x20d0, Hi: 0x20ff, Stride: 1},
	{Lo: 0xfe00, Hi: 0xfe0f, Stride: 1}, // variation selectors
	{Lo: 0xfe20, Hi: 0xfe2f, Stride: 1},
}, LatinOffset: 1}

// withoutStroke covers the accented letters that Unicode does not decompose.
func withoutStroke(r rune) rune {
	switch r {
	case 'ø':
		return 'o'
	case 'ł':
		return 'l'
	case 'đ':
		return 'd'
	case 'ħ':
		return 'h'
	case 'ı':
		return 'i'
	}
	return r
}

// FoldTag folds the case of a whole tag. Accents and punctuation still count,
// but composed and decomposed accents become the same.
func FoldTag(tag string) string {
	for i := range len(tag) {
		if tag[i] >= utf8.RuneSelf {
			return norm.NFC.String(cases.Fold().String(norm.NFD.String(tag)))
		}
	}
	return strings.ToLower(tag)
}
