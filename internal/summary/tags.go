package summary

import (
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
)

// droppedBits is how many of a tag's last bits an outline does without.
const droppedBits = 24

// Shortened returns a key as an outline lists it.
func Shortened(k entry.Key) entry.Key { return k >> droppedBits << droppedBits }

// addTag lists a term, if it is a tag of a sort that is listed.
func (o *Outline) addTag(term string) {
	for gap, tags := range o.tags {
		if ListOf(term) != gap || len(*tags) > MaxTags {
			continue
		}
		if key := Shortened(entry.WordKey(term)); !slices.Contains(*tags, key) {
			*tags = append(*tags, key)
		}
	}
}

// The first bytes of the terms that stand for tags.
var (
	instrumentMark = record.InstrumentTerm("")[0]
	keywordMark    = record.KeywordTerm("")[0]
)

// ListOf returns the gap that hides the list which has a tag, or 0 if no list has such terms.
func ListOf(term string) Gaps {
	switch {
	case term == "":
		return 0
	case term[0] == instrumentMark:
		return AnyInstrument
	case term[0] == keywordMark:
		return AnyKeyword
	}
	return 0
}
