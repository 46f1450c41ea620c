package summary

import (
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// Outliner makes an outline from the rows and tags of an index, and reads no record for it.
type Outliner struct{ s Summary }

// AddRow covers a record's footprint and times. It uses no other field of r.
func (o *Outliner) AddRow(r *record.Record) { o.add(r, func(geo.Box, record.Span) {}) }

func (o *Outliner) add(r *record.Record, each func(geo.Box, record.Span)) {
	const mostSteps = 1 << 14
	o.s.outline(r, each)
	if last := len(o.s.Steps) - 1; last >= mostSteps {
		o.s.Steps = o.s.Steps.normalize()
	}
}

// AddTerm covers a term, if it is a tag that an outline lists.
func (o *Outliner) AddTerm(term string) {
	for gap, tags := range o.s.tags {
		if ListOf(term) == gap && len(*tags) <= MaxTags {
			*tags = append(*tags, TermKey(term))
		}
	}
}

// AddCensus covers some properties.
func (o *Outliner) AddCensus(c property.Census) { o.s.Properties = o.s.Properties.With(c) }

// Outline returns a summary with no keys.
func (o *Outliner) Outline() *Summary {
	o.s.normalize()
	return o.s.Keyless()
}
