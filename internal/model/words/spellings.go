package words

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Some text has a second reading, which is how other people would type it. A record has the words of both, and a search
// asks for each of its own. So nothing that was found without the second is lost, and a member of an earlier release,
// which knows only the first, prunes and answers by words that are still there. See journal/tokenizer.md.

// halfSpace parts a Persian compound, and people also type a space for it, or nothing.
const halfSpace = '\u200c'

// otherLetters has what keyboards give in place of a letter, where Unicode knows of no relation between the two.
var otherLetters = strings.NewReplacer(
	"\u06a9", "\u0643", "\u06aa", "\u0643", // kaf
	"\u06cc", "\u064a", "\u0649", "\u064a", "\u06d2", "\u064a", // yeh
	"\u06c1", "\u0647", "\u06d5\u0654", "\u0647", // heh
	"\u0345", "\u0301", // the iota below a Greek vowel, as an accent
)

// boxed is the blocks of letters in squares and circles, and the signs of degrees. It leaves out marks such as ™ and №.
var boxed = &unicode.RangeTable{
	R16: []unicode.Range16{{Lo: 0x2103, Hi: 0x2109, Stride: 6}, {Lo: 0x249c, Hi: 0x24e9, Stride: 1}, {Lo: 0x3200, Hi: 0x33ff, Stride: 1}},
	R32: []unicode.Range32{{Lo: 0x1f110, Hi: 0x1f14f, Stride: 1}, {Lo: 0x1f190, Hi: 0x1f190, Stride: 1}, {Lo: 0x1f200, Hi: 0x1f251, Stride: 1}},
}

func isBoxed(r rune) bool {
	return unicode.Is(boxed, r) && unicode.IsSymbol(r) && unicode.Is(known, r)
}

// otherLetter returns the second reading of a letter, or nothing if it has only one.
func otherLetter(r rune) string {
	parts := norm.NFKD.String(string(r))
	if other := otherLetters.Replace(parts); other != parts && unicode.In(r, unicode.L, unicode.M) && unicode.Is(known, r) {
		return other
	}
	return ""
}

// mayRespell reports whether unboxed or respelled may change text.
func mayRespell(text string) bool {
	for _, r := range text {
		if 0x345 <= r && characterFor(r).respelled {
			return true
		}
	}
	return false
}

// appendSecondReading takes dst with the first reading of text from start.
func appendSecondReading(dst []byte, start int, text string) []byte {
	first := len(dst)
	if first > start {
		dst = append(dst, '\n')
	}
	second := len(dst)
	text = strings.ReplaceAll(unescaped(text), "&", " ") // or &amp;lt; would be decoded twice
	if dst = appendReadings(dst, unboxed(respelled(text, apostrophe)), false); len(dst) == second || bytes.Equal(dst[start:first], dst[second:]) {
		return dst[:first]
	}
	return dst
}

// unboxed returns text with plain letters in place of those in squares and circles.
func unboxed(text string) string {
	if !strings.ContainsFunc(text, isBoxed) {
		return text
	}
	var b []byte
	for _, r := range text {
		if isBoxed(r) {
			b = append(b, norm.NFKC.String(string(r))...)
		} else {
			b = utf8.AppendRune(b, r)
		}
	}
	return string(b)
}

// respelled returns text with its other letters, and joint for each half space within an Arabic or Persian word.
func respelled(text string, joint byte) string {
	var b []byte
	inArabic := false
	for _, r := range text {
		switch {
		case r == halfSpace && inArabic:
			b = append(b, joint)
		case int(r) < len(seen) && characterFor(r).other != "":
			b = append(b, characterFor(r).other...)
		default:
			b = utf8.AppendRune(b, r)
		}
		if !unicode.IsMark(r) {
			inArabic = unicode.Is(unicode.Arabic, r)
		}
	}
	return string(b)
}

// OtherReadings returns the ways to type a query's text, beside itself, that a search must ask for too. They differ
// from it only within words.
func OtherReadings(text string) []string {
	if !mayRespell(text) {
		return nil
	}
	return slices.Compact([]string{text, respelled(text, apostrophe), respelled(text, '_')})[1:]
}

// AppendBeforeReadings is Append as version BeforeReadings had it, in which an ampersand only parted words.
func AppendBeforeReadings(dst []byte, text string) []byte {
	return appendReadings(dst, strings.ReplaceAll(text, "&", " "), false)
}

// Reread reports whether text may have other words than it had in version BeforeReadings.
func Reread(text string) bool {
	return mayRespell(text) || HasReference(text)
}
