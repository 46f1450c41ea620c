// Package record reads GeoJSON Features into what is matched and what is
// stored, and turns stored bodies back into STAC Items.
package record

import (
	"iter"

	"tidewater/internal/geo"
	"tidewater/internal/words"
)

// Limits on one record.
const (
	MaxSize   = 4 << 20 // bytes of JSON, as written and as stored
	MaxIDSize = 1024
	// MaxNesting keeps one record from making a whole page too deep for a client to read.
	MaxNesting = 64
)

// Record is one Feature of an archive.
type Record struct {
	ID    string
	Sort  Time // what the default order goes by
	Span  Span // what a search by time must overlap
	Shape geo.Shape
	// Text is the folded words, with ' ' between words and '\n' between fields
	// or keywords. It has no empty word or field.
	Text string
	// Tags are distinct terms from InstrumentTerm and KeywordTerm.
	Tags []string
	// JSON is the stored body. Parsing it gives the same record again.
	JSON []byte
}

// InstrumentTerm is the term under which an instrument is indexed. No word can equal it.
func InstrumentTerm(tag string) string { return "\x01" + words.FoldTag(tag) }

// KeywordTerm is the term under which a whole keyword is indexed. No word can equal it.
func KeywordTerm(tag string) string { return "\x02" + words.FoldTag(tag) }

// Words yields the words of the text in order, repeats included.
func (r *Record) Words() iter.Seq[string] {
	return func(yield func(string) bool) {
		text, start := r.Text, 0
		for i := range len(text) {
			if text[i] <= ' ' {
				if !yield(text[start:i]) {
					return
				}
				start = i + 1
			}
		}
		if start < len(text) {
			yield(text[start:])
		}
	}
}
