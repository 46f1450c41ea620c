package client

import (
	"cmp"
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
	minus     = pattern("minus")
	// foreignSyntax is a term, without its minus, that other search engines, or SQL, would not take as plain words.
	foreignSyntax = pattern("foreign")
	// foreignAcross is such syntax that takes more than one term.
	foreignAcross = pattern("across")
	shapes        = gjson.Get(syntaxJSON, "shapes")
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
	text = strings.Map(plainShape, text)
	outsidePhrases := typedTerm.ReplaceAllStringFunc(text, func(term string) string {
		if term[0] == '"' {
			return `""`
		}
		return term
	})
	foreign := foreignAcross.FindString(outsidePhrases)
	q = typedTerm.ReplaceAllStringFunc(text, func(term string) string {
		word, sign := minus.ReplaceAllString(term, ""), ""
		if word != term {
			sign = "-"
		}
		if term[0] != '"' && foreignSyntax.MatchString(word) && !address.MatchString(word) {
			foreign = cmp.Or(foreign, term)
		}
		switch {
		case term[0] == '"' || term == "AND" || term == "OR" || term == "NOT":
			return term
		case strings.Contains(word, "*") || len(words.Split(word)) == 0:
			return sign + strings.ReplaceAll(word, ",", ".") // a number's comma is no OR
		}
		return sign + `"` + word + `"`
	})
	if foreign != "" {
		return q, fmt.Errorf(`%.40q is not syntax that a search of words has: there are AND, OR, NOT, -word, parentheses, "phrases" and prefix*. `+
			`To test a property, use --where, as in --where "mag > 4". To find it as text, put it in double quotes that the shell keeps, as in '"%.40s"'`,
			strings.TrimSpace(foreign), strings.Trim(foreign, `"'( `))
	}
	return q, nil
}

// plainShape returns the ASCII sign for one that phones, word processors or other keyboards write in its place.
func plainShape(r rune) rune {
	for sign, others := range shapes.ForEach {
		if strings.ContainsRune(others.Str, r) {
			return rune(sign.Str[0])
		}
	}
	return r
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
