package words

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
)

// shortestRoot is in letters. Shorter ones belong to too many words.
const shortestRoot = 3

// ending is one of a paradigm, as it is written and as it is folded.
type ending struct{ written, folded string }

// inflector spells out the forms of a word. Paradigms propose them, and those are kept to which a Snowball stemmer gives the word's own stem.
type inflector struct {
	script    *unicode.RangeTable
	stemmer   func(*snowballstem.Env) bool
	paradigms [][]ending
}

// inflectorOf takes each paradigm as its endings with spaces between, and - for none.
func inflectorOf(script *unicode.RangeTable, stemmer func(*snowballstem.Env) bool, paradigms ...string) func(string) []string {
	in := inflector{script: script, stemmer: stemmer}
	for _, paradigm := range paradigms {
		var endings []ending
		for written := range strings.FieldsSeq(paradigm) {
			endings = append(endings, ending{strings.TrimPrefix(written, "-"), string(Append(nil, written))})
		}
		in.paradigms = append(in.paradigms, endings)
	}
	return in.forms
}

// mayInflect reports whether a word is all letters of a script, and of a likely length.
func mayInflect(word string, script *unicode.RangeTable) bool {
	n := utf8.RuneCountInString(word)
	return minInflected <= n && n <= maxInflected && !strings.ContainsFunc(word, func(r rune) bool { return !unicode.Is(script, r) })
}

func (in *inflector) forms(word string) []string {
	forms := []string{word}
	if !mayInflect(word, in.script) {
		return forms
	}
	for _, paradigm := range in.paradigms {
		for _, own := range paradigm {
			root, ok := strings.CutSuffix(word, own.folded)
			if !ok || utf8.RuneCountInString(root) < shortestRoot {
				continue
			}
			stem := stemBy(in.stemmer, root+own.written) // the word has lost its accents, and the stemmer goes by those of the ending
			for _, other := range paradigm {
				if form := root + other.folded; !slices.Contains(forms, form) && stemBy(in.stemmer, root+other.written) == stem {
					forms = append(forms, form)
				}
			}
		}
	}
	return forms
}

func stemBy(stemmer func(*snowballstem.Env) bool, word string) string {
	env := snowballstem.NewEnv(word)
	stemmer(env)
	return env.Current()
}
