package words

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Text from a PDF often has a radical in place of the Chinese character that looks the same. Unicode classes radicals as symbols.
const firstRadical, firstKangxi, lastRadical = 0x2e80, 0x2f00, 0x2fd5

// characters has the character that each radical stands for, and radicalForms is the set of those characters.
var characters, radicalForms = func() (map[rune]rune, map[rune]bool) {
	// The radicals of the supplement that are whole characters, with their Equivalent_Unified_Ideograph.
	of := map[rune]rune{
		0x2e9f: '母', 0x2ea0: '民', 0x2ec1: '虎', 0x2ec4: '西', 0x2ec5: '见', 0x2ec6: '角', 0x2ec9: '贝', 0x2ecb: '车', 0x2ed1: '長',
		0x2ed3: '长', 0x2ed4: '门', 0x2ed7: '雨', 0x2ed8: '青', 0x2ed9: '韦', 0x2eda: '页', 0x2edb: '风', 0x2edc: '飞', 0x2edd: '食',
		0x2ee2: '马', 0x2ee3: '骨', 0x2ee4: '鬼', 0x2ee5: '鱼', 0x2ee6: '鸟', 0x2ee7: '卤', 0x2ee8: '麦', 0x2ee9: '黄', 0x2eea: '黾',
		0x2eeb: '斉', 0x2eec: '齐', 0x2eed: '歯', 0x2eee: '齿', 0x2eef: '竜', 0x2ef0: '龙', 0x2ef1: '龜', 0x2ef2: '亀', 0x2ef3: '龟',
	}
	for r := rune(firstKangxi); r <= lastRadical; r++ {
		of[r], _ = utf8.DecodeRuneInString(norm.NFKD.String(string(r)))
	}
	forms := map[rune]bool{}
	for _, c := range of {
		forms[c] = true
	}
	return of, forms
}()

// characterOf returns the character that a radical stands for, and any other rune as it is.
func characterOf(r rune) rune {
	if c, ok := characters[r]; ok {
		return c
	}
	return r
}

// HasRadical reports whether text may have other words than it had in version BeforeRadicals.
func HasRadical(text string) bool {
	const firstByte = 0xe2 // of each
	return strings.IndexByte(text, firstByte) >= 0 && strings.ContainsFunc(text, isRadical)
}

func isRadical(r rune) bool { return firstRadical <= r && r <= lastRadical }

// WithoutRadicals returns text as version BeforeRadicals saw it.
func WithoutRadicals(text string) string {
	return strings.Join(strings.FieldsFunc(text, isRadical), " ")
}

// The words that radicals stand for lie from FirstIdeograph up to AfterIdeographs.
const (
	FirstIdeograph  = "\u4e00"
	AfterIdeographs = "\ua000"
)

// HasRadicalForm reports whether a folded word can be written with a radical. Terms and summaries that were made by
// version BeforeRadicals then lack it, though a record has it.
func HasRadicalForm(word string) bool {
	r, _ := utf8.DecodeRuneInString(word) // such a character starts its word
	return r > lastRadical && radicalForms[r]
}
