package datafile

import (
	"regexp"
	"slices"
	"strings"
	"sync"
)

var nanForms = sync.OnceValue(func() (forms struct{ cell, token *regexp.Regexp }) {
	forms.cell = regexp.MustCompile(`^(?:[qsQS]?(?:NaN|nan|NAN)[fqQ]?(?:\(\w*\))?|Nan|np\.(?:nan|float\d+\(nan\))|1\.#(?:QNAN|SNAN|IND)0*|` +
		`NaT|NA_(?:real|integer)_|<NA>|na|(?i:#?n/a|n\.a\.|null)|\\N|#(?:NUM|DIV/0|VALUE|REF)!)$`)
	forms.token = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\b(?:NaN|nan)\b`)
	return forms
})

var startsNaN = [256]bool{'n': true, 'N': true, 'q': true, 'Q': true, 's': true, 'S': true, '#': true, '<': true, '\\': true}

// isNotANumber holds for what programs write in place of a missing number.
func isNotANumber(text string) bool {
	for text != "" && (text[0] == '+' || text[0] == '-') {
		text = text[1:]
	}
	if text == "" || len(text) > len("nan(0x8000000000000)") || !startsNaN[text[0]] && !strings.HasPrefix(text, "1.#") { // which spares most cells the pattern
		return false
	}
	if first := text[0] | 0x20; (first == 'q' || first == 's') && (len(text) < len("sNaN") || text[1]|0x20 != 'n') {
		return false
	}
	return nanForms().cell.MatchString(text)
}

// wordColumns returns the columns whose values are mostly words. In those, NaN is a word too.
func wordColumns(s *sample) map[string]bool {
	lead := map[string]int{} // of words over numbers
	for _, it := range s.items {
		for _, f := range it.columns {
			switch {
			case f.text == "" || isNotANumber(f.text) && f.text != "Nan": // which is also a name
			case startsAsNumber(strings.TrimLeft(f.text, "+-−.<>")):
				lead[f.name]--
			default:
				lead[f.name]++
			}
		}
	}
	words := map[string]bool{}
	for name, n := range lead {
		words[name] = n > 0
	}
	return words
}

// isNullWord holds for what programs write in place of any missing value.
func isNullWord(text string) bool { return isOneOf(strings.ToLower(text), `null nan \n`) }

// dropNaN makes each missing number of a row a blank cell or a null. It comes after the row's id, whose hash has always counted them.
func (c *converter) dropNaN() {
	if c.layout.exported { // its text was stored as text
		return
	}
	isMissing := func(f field) bool {
		return isNotANumber(f.text) && !c.layout.wordColumns[f.name] && f.name != c.layout.id &&
			(!bearsOnAccess(f.name) || isNullWord(f.text)) // a formula that failed may have been meant to hide
	}
	if !slices.ContainsFunc(c.item.columns, isMissing) {
		return
	}
	for i, f := range c.item.columns {
		if f.json != "" && isMissing(f) {
			c.item.columns[i] = field{name: f.name, json: "null"}
		}
	}
	c.item.columns = slices.DeleteFunc(c.item.columns, isMissing)
}

// withNullForNaN mends JSON that has a bare NaN, as Python writes it.
func withNullForNaN(json string) string {
	return nanForms().token.ReplaceAllStringFunc(json, func(token string) string {
		if token[0] == '"' {
			return token
		}
		return "null"
	})
}
