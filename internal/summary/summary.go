// Package summary says what some records could match, in forms that merge by union.
//
// Their [Outline] is where and when they are, their tags and their properties. Each segment stores its own, so a node
// never needs its records to learn that of its archive. Their words, prefixes and ids are entries (package entry),
// which a [Source] derives from its index when they are needed.
package summary

import (
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/words"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// The versions of what a summary means. Raise the low byte of one with any change to that half.
const (
	// PlaceVersion covers the geometry, the grid and the reading of times.
	PlaceVersion = uint64(geo.Version)<<8 | 2
	// WordVersion covers the tokenizer, the keys of tags, and that an outline has a census of properties. Summaries of
	// one version may differ in the keys of text that is words.Recased, and of words for which words.HasRadicalForm holds, so
	// nothing is ruled out by those. They have the words of second readings just if their owner matches those.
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

// MaxTags is the most instruments that are listed, and the most keywords.
const MaxTags = 256

// Outline is the half of a summary that is small enough for every member to hold.
type Outline struct {
	Gaps                  Gaps
	Cells                 cells.Set
	Steps                 Steps
	Instruments, Keywords []entry.Key // in order
	Properties            property.Census
}

// Summary covers some records. It is immutable.
type Summary struct{ Outline }

// Union returns the summary of all that some others cover.
func Union(parts ...*Summary) *Summary {
	s := new(Summary)
	for _, p := range parts {
		s.Gaps |= p.Gaps
		s.Cells.Merge(&p.Cells)
		s.Steps = append(s.Steps, p.Steps...)
		s.Instruments, s.Keywords = append(s.Instruments, p.Instruments...), append(s.Keywords, p.Keywords...)
		s.Properties = s.Properties.With(p.Properties)
	}
	s.normalize()
	return s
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
	s.Steps = s.Steps.normalize()
	for gap, tags := range s.tags {
		slices.Sort(*tags)
		if *tags = slices.Compact(*tags); len(*tags) > MaxTags || s.Gaps&gap != 0 {
			s.Gaps, *tags = s.Gaps|gap, nil
		}
	}
}

func (o *Outline) tags(yield func(Gaps, *[]entry.Key) bool) {
	_ = yield(AnyInstrument, &o.Instruments) && yield(AnyKeyword, &o.Keywords)
}
