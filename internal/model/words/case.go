package words

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
)

// FoldCase returns s under Unicode's full case folding, but with Cherokee in small letters. The library swaps the two
// cases of that script.
func FoldCase(s string) string {
	return strings.Map(func(r rune) rune {
		if isCherokee(r) {
			return unicode.ToLower(r)
		}
		return r
	}, cases.Fold().String(s))
}

// Recased reports whether text has a letter that version Alike folded in another way: one of Cherokee.
func Recased(text string) bool { return strings.ContainsFunc(text, isCherokee) }

func isCherokee(r rune) bool { return r >= 0x13a0 && unicode.Is(unicode.Cherokee, r) }
