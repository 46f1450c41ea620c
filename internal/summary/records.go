package summary

import (
	"math/bits"
	"slices"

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

func timeOf(r *record.Record) record.Time { return roundUp(max(r.Span.End, r.Sort)) }

// OutlineOf returns a summary of records that has no keys, and so matches any word. It costs a fifth of [Of].
func OutlineOf(records []*record.Record) *Summary {
	s := &Summary{Outline: Outline{Gaps: AnyWord, Properties: property.CensusOf(records)}}
	for _, r := range records {
		s.outline(r, func(geo.Box, record.Span) {})
	}
	s.settle()
	return s
}

// Of returns the summary of records.
func Of(records []*record.Record) *Summary {
	s, text := &Summary{Outline: Outline{Properties: property.CensusOf(records)}}, 0
	var places []cells.Place          // of each record in turn
	ends := make([]int, len(records)) // of each record's places
	for i, r := range records {
		start := len(places)
		s.outline(r, func(box geo.Box, times record.Span) {
			var ok bool
			if places, ok = cells.AppendPlaces(places, box, maxBoxPlaces); !ok {
				s.wide.Add(box, times)
			}
		})
		slices.Sort(places[start:])
		places = places[:start+len(slices.Compact(places[start:]))]
		for _, p := range places[start:] {
			s.visits = append(s.visits, visit{p, int32(1 + len(r.Text)/wordBytes + len(r.Tags)), timeOf(r)})
		}
		ends[i], text = len(places), text+len(r.Text)
	}
	s.settle()

	floors, start := s.visits.floors(), 0
	k := keyer{terms: make([]termSlot, 1<<bits.Len(uint(min(text/wordBytes, 1<<15)+4))), entries: make([]Entry, 0, min(text/2, 1<<18))}
	for i, r := range records {
		k.add(r, slices.DeleteFunc(places[start:ends[i]], func(p cells.Place) bool { return !floors.keys(p, timeOf(r)) }))
		start = ends[i]
	}
	entries := Settle(k.entries)
	for _, e := range entries {
		if e.Key.Kind() == ID {
			s.ids++
		}
	}
	s.runs = []run{{entries: entries}}
	return s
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

// keyer gathers the keys of records, in no order and with repeats.
type keyer struct {
	entries []Entry
	// terms is an open hash table, at most three quarters full. A map took twice as long, and a word's key is a hash already.
	terms []termSlot
	used  int
}

// termSlot has the high half of a term's key, and one more than the index of its entry. It is free if that is 0.
type termSlot struct{ high, entry uint32 }

// slot returns the slot of a term's key, or the free one where it belongs.
func (k *keyer) slot(key Key) *termSlot {
	high := uint32(key >> 32)
	for i := int(high); ; i++ {
		if s := &k.terms[i&(len(k.terms)-1)]; s.entry == 0 || s.high == high && k.entries[s.entry-1].Key == key {
			return s
		}
	}
}

func (k *keyer) grow() {
	old := k.terms
	k.terms = make([]termSlot, 2*len(old))
	for _, s := range old {
		if s.entry != 0 {
			*k.slot(k.entries[s.entry-1].Key) = s
		}
	}
}

func (k *keyer) add(r *record.Record, places []cells.Place) {
	time := timeOf(r)
	for _, tag := range r.Tags {
		k.addTerm(tag, time, places)
	}
	for word := range r.Words() {
		if k.addTerm(word, time, places) {
			for size := MinPrefix; size <= min(len(word), maxPrefix); size++ {
				k.entries = append(k.entries, Entry{Key: PrefixKey(word[:size])})
			}
		}
	}
	k.entries = append(k.entries, Entry{Key: IDKey(r.ID)})
}

// addTerm reports whether the term is new.
func (k *keyer) addTerm(term string, time record.Time, places []cells.Place) bool {
	key := TermKey(term)
	for _, p := range places {
		k.entries = append(k.entries, Entry{key.At(p), time})
	}
	s := k.slot(key)
	if s.entry != 0 {
		k.entries[s.entry-1].Time = max(k.entries[s.entry-1].Time, time)
		return false
	}
	k.entries = append(k.entries, Entry{key, time})
	*s = termSlot{uint32(key >> 32), uint32(len(k.entries))}
	if k.used++; 4*k.used > 3*len(k.terms) {
		k.grow()
	}
	return true
}
