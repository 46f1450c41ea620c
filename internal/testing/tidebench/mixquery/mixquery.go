// Package mixquery lets simulations and experiments run the measuring kit's searches in process.
// The rest of the kit uses only the public API.
package mixquery

import (
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/tidebench/mix"
)

// Order returns that of m's page.
func Order(m *mix.Query) query.Order {
	switch m.Order {
	case mix.Oldest:
		return query.Oldest
	case mix.Relevance:
		return query.Relevance
	default:
		return query.Newest
	}
}

// Translate returns what a node would parse from m.
func Translate(m *mix.Query) (*query.Query, error) {
	span := record.AllTime
	if m.From != mix.Dawn {
		span.Start = record.Time(m.From * 1e6)
	}
	if m.To != mix.Dusk {
		span.End = record.Time(m.To * 1e6)
	}
	var instruments, keywords []string
	for i, name := range corpus.Instruments {
		if m.Instruments&(1<<i) != 0 {
			instruments = append(instruments, record.InstrumentTerm(name))
		}
	}
	if m.Keyword != 0 {
		keywords = []string{record.KeywordTerm(m.Keyword.String())}
	}
	text, err := query.ParseText(m.Text())
	var filter *query.Query
	if err == nil && m.Filter != nil {
		filter, err = cql2.Text(m.Filter.String())
	}
	q := query.All(query.AnyID(m.IDs...), text, query.AnyTag(instruments...), query.AnyTag(keywords...), query.Overlapping(span), filter)
	if err != nil || m.Area == nil {
		return q, err
	}
	shape, err := geo.ParseGeoJSON(m.AppendArea(nil))
	if err != nil {
		return nil, err
	}
	region, err := geo.NewRegion(shape)
	if m.Within {
		return query.All(q, query.Inside(region)), err
	}
	return query.All(q, query.Intersecting(region)), err
}
