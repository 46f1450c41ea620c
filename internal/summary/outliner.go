package summary

import (
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// OutlineOf returns the summary of some records.
func OutlineOf(records []*record.Record) *Summary {
	o := &Outliner{Summary{Outline{Properties: property.CensusOf(records)}}}
	for _, r := range records {
		o.AddRow(r)
		for _, tag := range r.Tags {
			o.AddTerm(tag)
		}
	}
	return o.Outline()
}

// Outliner makes an outline from the rows and tags of an index, and reads no record for it.
type Outliner struct{ s Summary }

// AddRow covers a record's footprint and times. It uses no other field of r.
func (o *Outliner) AddRow(r *record.Record) {
	const mostSteps = 1 << 14
	times, placed := r.Span.Union(record.Span{Start: r.Sort, End: r.Sort}), false
	r.Shape.Boxes(func(box geo.Box) bool {
		placed = true
		o.s.Cells.Add(box, times)
		return true
	})
	if !placed {
		o.s.Cells.AddUnplaced(times)
	}
	if o.s.Steps = append(o.s.Steps, stepOf(r)); len(o.s.Steps) > mostSteps {
		o.s.Steps = o.s.Steps.normalize()
	}
}

// AddTerm covers a term, if it is a tag that an outline lists.
func (o *Outliner) AddTerm(term string) { o.s.addTag(term) }

// AddCensus covers some properties.
func (o *Outliner) AddCensus(c property.Census) { o.s.Properties = o.s.Properties.With(c) }

// Outline returns the summary of all that was added. Nothing may be added afterwards.
func (o *Outliner) Outline() *Summary {
	o.s.normalize()
	return &o.s
}
