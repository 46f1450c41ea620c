package spreadsheet

import (
	"regexp"
	"strings"
	"sync"
)

// A spreadsheet that is set for semicolons or tabs does not see the quotes of a table with commas. So a cell begins for it after
// any of these, wherever it stands.
const breaks = ";\t\r\n"

// innerForms matches a break and the start of a formula, and the same with a guard between them.
var innerForms = sync.OnceValue(func() (forms struct{ bare, guarded *regexp.Regexp }) {
	const cut, formula = `([` + breaks + `])`, `(['"]*[-+@＋－＠]|['" ]*[=＝])`
	forms.bare, forms.guarded = regexp.MustCompile(cut+formula), regexp.MustCompile(cut+`'`+formula)
	return forms
})

func guardWithin(text string) string {
	if !strings.ContainsAny(text, breaks) {
		return text
	}
	return innerForms().bare.ReplaceAllString(text, "$1'$2")
}

// GuardJSON escapes each semicolon that a formula might follow. The JSON must be on one line, and keeps its meaning.
func GuardJSON(text string) string {
	if !strings.Contains(text, ";") {
		return text
	}
	return innerForms().bare.ReplaceAllStringFunc(text, func(found string) string { return strings.Replace(found, ";", `\u003b`, 1) })
}

// UnguardAll undoes Guard.
func UnguardAll(cell string) string {
	if cell = Unguard(cell); !strings.Contains(cell, "'") {
		return cell
	}
	return innerForms().guarded.ReplaceAllString(cell, "$1$2")
}
