package index

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

func TestPhrasesWithPrefixesAgreeWithARegularExpression(t *testing.T) {
	m, a := newMaker(9), new(archive)
	word := func() string { return []string{"a", "b", "ab", "ba", "aab", "bb"}[m.IntN(6)] }
	var records []*record.Record
	for i := range 1000 {
		text := word()
		for range []int{1, 5, 70}[m.IntN(3)] {
			text += " " + word()
		}
		records = append(records, must(record.Parse(fmt.Appendf(nil,
			`{"type":"Feature","id":"%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%q,"description":%q}}`, i, text, word()))))
	}
	a.write(records, nil)
	for range 60 {
		places := []string{word(), word(), word(), word()}[:2+m.IntN(3)]
		places[m.IntN(len(places))] += "*"
		places[m.IntN(len(places))] += "*"
		phrase := strings.Join(places, " ")
		q, plain := must(query.ParseText(`"`+phrase+`"`)), regexp.MustCompile(`\b`+strings.ReplaceAll(phrase, "*", `\w*`)+`\b`)
		for _, r := range records {
			if got := q.Match(r); got != plain.MatchString(r.Text) {
				t.Fatalf("%s in %q: %v", phrase, r.Text, got)
			}
		}
		for _, q := range []*query.Query{q, query.Negated(q), query.Any(q, must(query.ParseText("aab bb")))} {
			p := query.Page{Limit: 5, Count: m.IntN(2) == 0}
			a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
		}
	}
}
