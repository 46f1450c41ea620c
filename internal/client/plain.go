package client

import (
	_ "embed"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// syntaxJSON has the patterns of PlainWords. The map page is built with the same file,
// so they use only what Go and JavaScript read alike.
//
//go:embed syntax.json
var syntaxJSON string

var (
	// typedTerm is a quoted phrase, or all up to a space, a parenthesis or a comma that is not within a number.
	typedTerm = pattern("term")
	// foreignSyntax is a term that other search engines, or SQL, would not take as plain words.
	foreignSyntax = pattern("foreign")
	// address is a URL, which is plain words whatever it holds.
	address = pattern("address")
)

// pattern matches any of the alternatives that syntaxJSON lists under a name.
func pattern(name string) *regexp.Regexp {
	var alternatives []string
	for _, alternative := range gjson.Get(syntaxJSON, name).ForEach {
		alternatives = append(alternatives, alternative.Str)
	}
	return regexp.MustCompile(strings.Join(alternatives, "|"))
}

// PlainWords turns what a person types, where words side by side must all occur, into a q,
// where they would be a phrase. It quotes each plain word. It refuses syntax that q
// lacks, which would be read as words, and so pass for a search with no matches.
func PlainWords(text string) (q string, err error) {
	text = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`).Replace(text) // as phones and word processors write them
	q = typedTerm.ReplaceAllStringFunc(text, func(term string) string {
		if err == nil && term[0] != '"' && foreignSyntax.MatchString(term) && !address.MatchString(term) {
			err = fmt.Errorf(`%.40q is not syntax that a search of words has: there are AND, OR, NOT, -, parentheses, "phrases" and prefix*. `+
				`To test a property, use --where, as in --where "mag > 4". To find it as text, put it in double quotes that the shell keeps, as in '"%.40[1]s"'`, term)
		}
		isSyntax := term == "AND" || term == "OR" || term == "NOT" || strings.ContainsAny(term, `"*`)
		if isSyntax || len(words.Split(term)) == 0 {
			return term
		}
		if word, negated := strings.CutPrefix(term, "-"); negated {
			return `-"` + word + `"`
		}
		return `"` + term + `"`
	})
	return q, err
}

// Period reads a year, a month, a day (all in UTC) or an RFC 3339 instant.
func Period(text string) (record.Span, error) {
	for _, unit := range []struct {
		layout              string
		years, months, days int
	}{{"2006", 1, 0, 0}, {"2006-01", 0, 1, 0}, {time.DateOnly, 0, 0, 1}} {
		if t, err := time.Parse(unit.layout, text); err == nil {
			return record.Span{Start: record.TimeOf(t), End: record.TimeOf(t.AddDate(unit.years, unit.months, unit.days)) - 1}, nil
		}
	}
	t, err := record.ParseTime(text)
	if err != nil {
		return record.Span{}, fmt.Errorf("%q is not a time such as 2022, 2022-03, 2022-03-15 or 2022-03-15T09:30:00Z", text)
	}
	return record.Span{Start: t, End: t}, nil
}
