// Package summary says what some records could match, in one form that merges by union.
// A write, a segment and a whole archive each have such a summary, so a node never needs
// its records to learn what to publish.
//
// A [Summary] has two halves. Its [Outline] is where and when the records are, their tags and their properties.
// Its keys are whole hashes of words, prefixes and ids, and of words paired with places. A word's key
// has its [Usage], and that of a word in a place has the time of the newest record there with that word.
//
// A record's time, here, is the later of its sort time and the end of its span.
package summary

import (
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary/cells"
)

// The versions of what a summary means. Raise the low byte of one with any change to that half.
const (
	// PlaceVersion covers the geometry, the grid and the reading of times.
	PlaceVersion = uint64(geo.Version)<<8 | 2
	// WordVersion covers the tokenizer, what a key is, and that an outline has a census of properties. Summaries of
	// one version may differ in the keys of text that is words.Recased, so nothing is ruled out by those.
	WordVersion = uint64(words.Alike)<<8 | 6
)

// Gaps says what a summary does not cover. Nothing may be ruled out by those things.
type Gaps uint8

// The gaps.
const (
	AnyPlace      Gaps = 1 << iota // and any time
	AnyWord                        // there are no keys at all
	AnyInstrument                  // too many to list, so they are only keys
	AnyKeyword                     // likewise
	AnyID                          // too many to be keys
	AnyProperty                    // there is no census

	Anything = AnyPlace | AnyWord | AnyInstrument | AnyKeyword | AnyID | AnyProperty
)

const (
	// MaxTags is the most instruments that are listed, and the most keywords.
	MaxTags = 256
	// maxIDs is the most ids that are keys. Serial ids share theirs, so only random ones come to it.
	maxIDs = 1 << 22
)

// Outline is the half of a summary that is small enough for every member to hold.
type Outline struct {
	Gaps                  Gaps
	Cells                 cells.Set
	Steps                 Steps
	Instruments, Keywords []Key // in order
	Properties            property.Census
}

// Summary covers some records. It is immutable.
type Summary struct {
	Outline
	// wide covers the parts of footprints that are too large to be keyed by place.
	wide   cells.Set
	visits visits
	ids    int   // at least as many as there are keys of ids
	runs   []Run // together they have every key, and maybe some that visits has since left out
}

// Union returns the summary of all that some others cover. It reads none of their keys.
func Union(parts ...*Summary) *Summary {
	s := new(Summary)
	for _, p := range parts {
		s.Gaps |= p.Gaps
		s.Cells.Merge(&p.Cells)
		s.wide.Merge(&p.wide)
		s.Steps = append(s.Steps, p.Steps...)
		s.Instruments, s.Keywords = append(s.Instruments, p.Instruments...), append(s.Keywords, p.Keywords...)
		s.Properties = s.Properties.With(p.Properties)
		s.ids, s.runs = s.ids+p.ids, append(s.runs, p.runs...)
	}
	if s.visits = mergeVisits(parts); len(parts) == 1 {
		s.visits = slices.Clone(s.visits)
	}
	s.normalize()
	return s
}

// Size returns about how much memory a summary holds, in units of 16 bytes.
func (s *Summary) Size() int {
	size := cap(s.visits) + 2*(s.Cells.Room()+s.wide.Room())
	for _, r := range s.runs {
		size += cap(r.entries) + cap(r.uses)/16
	}
	return size
}

// Keyless returns a summary with the same outline and no keys, which matches any word.
func (s *Summary) Keyless() *Summary {
	keyless := &Summary{Outline: s.Outline}
	keyless.Gaps |= AnyWord
	return keyless
}

// normalize brings what has been gathered into order, and within its limits.
func (s *Summary) normalize() {
	s.Cells.Normalize()
	s.wide.Normalize()
	s.Steps, s.visits = s.Steps.normalize(), s.visits.normalize()
	for gap, tags := range s.tags {
		slices.Sort(*tags)
		if *tags = slices.Compact(*tags); len(*tags) > MaxTags || s.Gaps&gap != 0 {
			s.Gaps, *tags = s.Gaps|gap, nil
		}
	}
	if s.ids > maxIDs {
		s.Gaps |= AnyID
	}
}

func (o *Outline) tags(yield func(Gaps, *[]Key) bool) {
	_ = yield(AnyInstrument, &o.Instruments) && yield(AnyKeyword, &o.Keywords)
}

// Unkeyed returns cells that cover the records whose words are not keyed by place:
// those with large footprints, and the older ones of each place that has many.
func (s *Summary) Unkeyed() *cells.Set {
	unkeyed := new(cells.Set)
	unkeyed.Merge(&s.wide)
	for _, v := range s.visits {
		if v.weight == leftOut {
			unkeyed.Add(v.place.Box(), record.Span{Start: record.MinTime, End: v.time})
		}
	}
	unkeyed.Normalize()
	return unkeyed
}
