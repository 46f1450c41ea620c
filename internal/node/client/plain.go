package client

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// The map page has twins of these patterns and of PlainWords, in query.ts.
var (
	// typedTerm is a quoted phrase, or all up to a space, a parenthesis or a comma that is not within a number.
	typedTerm = regexp.MustCompile(`"[^"]*"?|(?:\d{4,}(?:,\d{1,3}\b)?|\d{1,3}(?:,\d+)+|[^\s\pZ(),"])+`)
	// foreignSyntax is a term that other search engines, or SQL, would not take as plain words.
	foreignSyntax = regexp.MustCompile(strings.Join([]string{
		`[<>=≤≥≠~^?|\[\]{}]|&&|^-?!.|\d\.\.\d`, // comparisons, near matches, boosts, ranges and operators
		`^(?:NEAR|ADJ|XOR|LIKE|BETWEEN)(?:/?\d+)?$`,
		`^-?/.+/$|^-?%\pL|\pL%$`,    // patterns
		`^[-+]?[\pL_][\pL\d_.-]*:.`, // fields
		`^[-+]?(?:title|description|text|keywords?|instruments?|id|date|datetime|collection|archive):$`,
	}, "|"))
	address = regexp.MustCompile(`^-?[a-z]+://`)
)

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
