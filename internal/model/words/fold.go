package words

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// known is the characters of the Unicode version that Version stands for. Later ones count as
// spaces, and Unicode never changes how a known one decomposes or folds. So a program that was
// built with newer tables finds the same words, which TestVersionPinsEveryCharacter confirms.
var known = rangetable.Assigned("15.0.0")

const (
	// apostrophe stands in folded text for each of apostrophes.
	apostrophe = '\''
	// pluralJoint is the apostrophe of "1990's", where Unicode would cut at a real one.
	pluralJoint = '_'
	// apostrophes is what people type for one, or for an ʻokina, ayn or other glottal stop, and the dot of Catalan l·l.
	apostrophes = "'`´‘’‛′＇ʹʻʼʽʾʿꞋꞌ׳·\u0387\u1fef\u1ffd"
)

// appendFolded appends text with only folded letters, digits, the marks that are part of
// a spelling, joints and spaces.
func appendFolded(dst []byte, text string) []byte {
	for _, r := range text {
		folded := characterFor(r).folded
		if n := len(dst); n >= 2 && dst[n-1] == apostrophe && isDigit(dst[n-2]) && folded != "" {
			if dst[n-1] = ' '; folded == "s" { // feet and minutes end their number, as in 5'10
				dst[n-1] = pluralJoint
			}
		}
		dst = append(dst, folded...)
	}
	return norm.NFC.Bytes(dst) // joins what was written apart: Hangul's letters, and kana and their voicing marks
}

func foldRune(r rune) string {
	var b []byte
	if isFraction(r) { // or 1½ would start with 11
		b = append(b, ' ')
	}
	// A symbol is sifted out first: decomposing "™" would add "tm" to the word before it.
	for _, r := range FoldCase(norm.NFKD.String(string(sift(characterOf(r))))) {
		switch {
		case unicode.Is(ignored, r):
		case plain[r] != "":
			b = append(b, plain[r]...)
		case unicode.IsDigit(r):
			b = append(b, '0'+digitValue(r))
		default:
			b = utf8.AppendRune(b, sift(r))
		}
	}
	return norm.NFC.String(string(b))
}

// sift returns r if it may be part of a word, and otherwise an apostrophe or a space.
func sift(r rune) rune {
	switch {
	case strings.ContainsRune(apostrophes, r):
		return apostrophe
	case unicode.In(r, unicode.L, unicode.N, unicode.M, ignored) && unicode.Is(known, r):
		return r
	}
	return ' '
}

func isFraction(r rune) bool { return '¼' <= r && r <= '¾' || '⅐' <= r && r <= '⅟' }

// digitValue relies on Unicode's promise that decimal digits come in runs from 0 to 9.
func digitValue(r rune) byte {
	first := r
	for unicode.IsDigit(first-1) && unicode.Is(known, first-1) {
		first--
	}
	return byte((r - first) % 10)
}

// ignored holds accents, optional vowel points and invisible characters within words.
// Other marks, such as the vowel signs of Indic scripts, are part of a spelling.
var ignored = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x00ad, Hi: 0x00ad, Stride: 1}, // soft hyphen
	{Lo: 0x0300, Hi: 0x036f, Stride: 1},
	{Lo: 0x0591, Hi: 0x05bd, Stride: 1}, // Hebrew points
	{Lo: 0x05bf, Hi: 0x05c1, Stride: 2},
	{Lo: 0x05c2, Hi: 0x05c4, Stride: 2},
	{Lo: 0x05c5, Hi: 0x05c7, Stride: 2},
	{Lo: 0x0640, Hi: 0x0640, Stride: 1}, // the stroke that stretches Arabic words
	{Lo: 0x064b, Hi: 0x065f, Stride: 1}, // Arabic vowels
	{Lo: 0x0670, Hi: 0x0670, Stride: 1},
	{Lo: 0x1ab0, Hi: 0x1aff, Stride: 1},
	{Lo: 0x1dc0, Hi: 0x1dff, Stride: 1},
	{Lo: 0x200c, Hi: 0x200f, Stride: 1}, // joiners and marks of direction
	{Lo: 0x2060, Hi: 0x2060, Stride: 1},
	{Lo: 0x20d0, Hi: 0x20ff, Stride: 1},
	{Lo: 0xfe00, Hi: 0xfe0f, Stride: 1}, // variation selectors
	{Lo: 0xfe20, Hi: 0xfe2f, Stride: 1},
	{Lo: 0xfeff, Hi: 0xfeff, Stride: 1},
}, R32: []unicode.Range32{
	{Lo: 0xe0100, Hi: 0xe01ef, Stride: 1}, // variation selectors of Chinese characters
}, LatinOffset: 1}

// plain has the Latin letters that Unicode does not decompose, as they are typed without them.
var plain = map[rune]string{
	'æ': "ae", 'œ': "oe", 'þ': "th", 'ð': "d",
	'ø': "o", 'ł': "l", 'đ': "d", 'ħ': "h", 'ı': "i", 'ŧ': "t", 'ǥ': "g", 'ɨ': "i", 'ʉ': "u", 'ƀ': "b", 'ƶ': "z",
	'ŋ': "n", 'ɲ': "n", 'ĸ': "q", 'ɓ': "b", 'ɗ': "d", 'ɖ': "d", 'ƒ': "f", 'ƙ': "k", 'ƴ': "y", 'ʋ': "v",
	'ɛ': "e", 'ə': "e", 'ǝ': "e", 'ɔ': "o",
}

// FoldTag folds the case of a whole tag. Accents and punctuation still count,
// but composed and decomposed accents become the same.
func FoldTag(tag string) string { return string(AppendTag(make([]byte, 0, 64), tag)) }

// AppendTag appends the result of FoldTag.
func AppendTag(dst []byte, tag string) []byte {
	folded, all := append(dst, tag...), byte(0)
	for i, c := range folded[len(dst):] {
		if all |= c; c-'A' < 26 {
			folded[len(dst)+i] = c | 0x20
		}
	}
	if all < utf8.RuneSelf {
		return folded
	}
	folded = folded[:len(dst)]
	for tag != "" {
		end := strings.IndexFunc(tag, func(r rune) bool { return !unicode.Is(known, r) })
		if end < 0 {
			end = len(tag)
		}
		_, n := utf8.DecodeRuneInString(tag[end:]) // a later character stays as it is
		folded = append(folded, norm.NFC.String(FoldCase(norm.NFD.String(tag[:end])))...)
		folded, tag = append(folded, tag[end:end+n]...), tag[end+n:]
	}
	return folded
}
