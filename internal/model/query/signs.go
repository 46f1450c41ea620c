package query

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/model/words"
)

// Punctuation is ignored within a phrase. Anywhere else it stands where an operator would, and is obeyed or refused.

const (
	// foreignOperators mean NOT or OR to other search engines. No term begins with one, not even in a phrase.
	foreignOperators = "!！¬≠|｜"
	// conjunctions mean AND, as terms side by side do.
	conjunctions = "&+"
	// wordEnds may stand between a word and a parenthesis or a quote, as in St.(north) or l'"Erika".
	wordEnds = ".'’" + conjunctions
)

func isMinus(r rune) bool { return r == '−' || unicode.Is(unicode.Pd, r) }

func opensGroup(text string) bool {
	return strings.HasPrefix(text, "(") || strings.HasPrefix(text, `"`)
}

// cutTerm returns all up to a space, a parenthesis, a comma or a quote, and the rest.
func cutTerm(text string) (term, rest string) {
	if n := strings.IndexFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`(),"`, r) }); n >= 0 {
		return text[:n], text[n:]
	}
	return text, ""
}

// cutMinus removes a dash of any shape that begins a term with a word, or stands straight before a parenthesis or a quote.
func cutMinus(text string) (rest string, found bool) {
	first, size := utf8.DecodeRuneInString(text)
	if !isMinus(first) {
		return text, false
	}
	term, _ := cutTerm(text[size:])
	return text[size:], opensGroup(text[size:]) || len(words.Split(term)) > 0 && !hidesMinus(term)
}

// hidesMinus reports whether a dash is among the signs before a term's first word. That of +/-5 is not counted.
func hidesMinus(term string) bool {
	at := strings.IndexFunc(term, func(r rune) bool { return unicode.In(r, unicode.L, unicode.N) })
	return at > 0 && term[:at] != "+/-" && strings.ContainsFunc(term[:at], isMinus)
}

// checkSigns refuses a term that begins with an operator of other search engines, or whose last sign bears on the group after it.
func checkSigns(term, rest string) error {
	first, _ := utf8.DecodeRuneInString(term)
	last, _ := utf8.DecodeLastRuneInString(term)
	bearsOnGroup := opensGroup(rest) && !inWord(last) && !strings.ContainsRune(wordEnds, last)
	if bearsOnGroup || hidesMinus(term) || strings.ContainsRune(foreignOperators, first) {
		return notSyntax(term)
	}
	return nil
}

// checkLoneSigns refuses a term with no word, unless it lies within a phrase or ends an operand.
func checkLoneSigns(signs string, before, after tokenKind) error {
	followsOperand := before == bare || before == quoted || before == shut
	endsOperand := followsOperand && (after == end || after == shut || after == or || after == and)
	if strings.Trim(signs, conjunctions) == "" || before == bare && after == bare || endsOperand {
		return nil
	}
	return notSyntax(signs)
}

func notSyntax(term string) error {
	return fmt.Errorf(`%.40q is not syntax that a search of words has: there are AND, OR, NOT, -word, parentheses, "phrases" and prefix*`, term)
}
