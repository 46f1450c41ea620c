package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// Each of these conditions takes seconds on the record, within every limit on either.
func TestEveryKindOfConditionStopsWhenItsMeterSaysSo(t *testing.T) {
	var tags, others []string
	for i := range 100_000 {
		tags, others = append(tags, fmt.Sprintf("a%06d", i)), append(others, fmt.Sprintf("b%06d", i))
	}
	r := &record.Record{
		Text: strings.Repeat("aa ", 1<<20), Tags: tags,
		JSON: []byte(`{"properties":{"long":"` + strings.Repeat("a", 2<<20) + `","list":[` + strings.Repeat("0,", 1<<19) + `0]}}`),
	}
	many := func(q *Query) *Query { return Any(slices.Repeat([]*Query{q}, 500)...) }
	text := []property.Value{property.Text.First(), property.Text.End()}
	choice := &Query{Op: Or, Kids: []*Query{{Op: Word, Words: []string{"aa"}}}}
	for name, q := range map[string]*Query{
		"words":       many(&Query{Op: Word, Words: []string{"a"}}),
		"phrase":      {Op: Phrase, Words: slices.Repeat([]string{"aa"}, MaxWords)},
		"sequence":    {Op: Sequence, Kids: slices.Repeat([]*Query{choice}, MaxWords)},
		"tags":        AnyTag(others[:MaxList]...),
		"comparisons": many(&Query{Op: Property, Test: &property.Test{Name: "list", Edges: text}}),
		"pattern":     {Op: Property, Test: &property.Test{Name: "long", Edges: text, Like: property.NewPattern("%" + strings.Repeat("_", 500) + "b%")}},
	} {
		const allowed = 4 << 20
		units, began := 0, time.Now()
		q.MatchMetered(r, func(n int) bool { units += n; return units > allowed })
		if units <= allowed || units > 2*allowed {
			t.Errorf("%s: told of %d units in %v", name, units, time.Since(began))
		}
	}
}
