// Package mixquery lets experiments run the measuring kit's searches in process.
// The kit itself uses only the public API.
package mixquery

import (
	"tidewater/internal/geo"
	"tidewater/internal/kit/corpus"
	"tidewater/internal/kit/mix"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// Translate returns what a node would parse from m.
func Translate(m *mix.Query) (q *query.Query, err error) {
	q = &query.Query{Span: record.AllTime, IDs: m.IDs}
	if m.From != mix.Dawn {
		q.Span.Start = record.Time(m.From * 1e6)
	}
	if m.To != mix.Dusk {
		q.Span.End = record.Time(m.To * 1e6)
	}
	for i, name := range corpus.Instruments {
		if m.Instruments&(1<<i) != 0 {
			q.Instruments = append(q.Instruments, record.InstrumentTerm(name))
		}
	}
	if m.Keyword != 0 {
		q.Keywords = []string{record.KeywordTerm(m.Keyword.String())}
	}
	if text := m.Text(); text != "" {
		if q.Text, err = query.ParseText(text); err != nil {
			return nil, err
		}
	}
	if m.Area == nil {
		return q, nil
	}
	shape, err := geo.ParseGeoJSON(m.AppendArea(nil))
	if err != nil {
		return nil, err
	}
	if m.Within {
		q.Within, err = geo.NewRegion(shape)
	} else {
		q.Intersects, err = geo.NewRegion(shape)
	}
	return q, err
}
