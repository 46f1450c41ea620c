package summary

import (
	"cmp"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/radix"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
)

const (
	// maxBoxPlaces is the most places that one box of a footprint is keyed under.
	maxBoxPlaces = 9
	// wordBytes is about the length of a word with its space.
	wordBytes = 7
)

// OutlineOf returns a summary of records that has no keys, and so matches any word. It costs a fifth of [Of].
func OutlineOf(records []*record.Record) *Summary {
	s := &Summary{Outline: Outline{Gaps: AnyWord, Properties: property.CensusOf(records)}}
	for _, r := range records {
		s.outline(r, func(geo.Box, record.Span) {})
	}
	s.normalize()
	return s
}

// Of returns the summary of records.
func Of(records []*record.Record) *Summary {
	s, text := &Summary{Outline: Outline{Properties: property.CensusOf(records)}}, 0
	type keyed struct {
		span             record.Span
		record, from, to int32 // its index, and its range of places
	}
	var places []cells.Place
	order := make([]keyed, len(records))
	for i, r := range records {
		start, span := len(places), spanOf(r)
		s.outline(r, func(box geo.Box, times record.Span) {
			var ok bool
			if places, ok = cells.AppendPlaces(places, box, maxBoxPlaces); !ok {
				s.wide.Add(box, times)
			}
		})
		slices.Sort(places[start:])
		places = places[:start+len(slices.Compact(places[start:]))]
		for _, p := range places[start:] {
			s.visits = append(s.visits, visit{p, int32(1 + len(r.Text)/wordBytes + len(r.Tags)), span.End})
		}
		order[i], text = keyed{span, int32(i), int32(start), int32(len(places))}, text+len(r.Text)
	}
	s.normalize()

	radix.Sort(order, func(o keyed) uint64 { return ^radix.Signed(o.span.End / second) }, func(a, b keyed) int { return cmp.Compare(b.span.Start, a.span.Start) })
	floors, k := s.visits.floors(), newKeyer(text)
	for i, o := range order {
		if i+2 < len(order) {
			cpu.PrefetchAt(records[order[i+2].record])
			warm(records[order[i+1].record])
		}
		k.add(records[o.record], o.span, slices.DeleteFunc(places[o.from:o.to], func(p cells.Place) bool { return !floors.keys(p, o.span.End) }))
	}
	s.runs = []Run{k.finish()}
	for _, e := range s.runs[0].entries {
		if e.key.Kind() == ID {
			s.ids++
		}
	}
	return s
}

// warm brings the start of a record's text into the cache, with its id and tags. In order of time, records are far apart.
func warm(r *record.Record) {
	cpu.PrefetchString(r.Text[:min(len(r.Text), 512)])
	cpu.PrefetchString(r.ID)
	if len(r.Tags) > 0 {
		cpu.PrefetchAt(&r.Tags[0])
	}
}

// outline adds a record to the outline, and passes on each box of its footprint.
func (o *Outline) outline(r *record.Record, each func(geo.Box, record.Span)) {
	times, placed := r.Span.Union(record.Span{Start: r.Sort, End: r.Sort}), false
	r.Shape.Boxes(func(box geo.Box) bool {
		placed = true
		o.Cells.Add(box, times)
		each(box, times)
		return true
	})
	if !placed {
		o.Cells.AddUnplaced(times)
	}
	o.Steps = append(o.Steps, stepOf(r))
	for _, tag := range r.Tags {
		switch ListOf(tag) {
		case AnyInstrument:
			o.Instruments = append(o.Instruments, TermKey(tag))
		case AnyKeyword:
			o.Keywords = append(o.Keywords, TermKey(tag))
		}
	}
}
