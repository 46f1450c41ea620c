// Package record reads GeoJSON Features into what is matched and what is
// stored, and turns stored bodies back into STAC Items.
package record

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/words"
)

// Limits on one record.
const (
	MaxSize       = 4 << 20          // bytes of JSON, as stored
	MaxWritten    = MaxSize + 16<<10 // as written, which leaves room for what a node adds to a record that it serves
	MaxIDSize     = 1024
	MaxSourceSize = 1024
	// MaxNesting bounds the recursion of whatever reads a stored body. New records must nest less.
	MaxNesting = 64
)

// Properties that have a meaning of our own. They are stored and returned like any other.
const (
	ownPrefix = "tidewater:"
	// TextProperty lists the names of further properties that count as text. Each
	// of their strings, alone or in a list, is a field. Other values are passed over.
	TextProperty = ownPrefix + "text"
	// SourceProperty names what the record was imported from.
	SourceProperty = ownPrefix + "source"
)

// Record is one Feature of an archive.
type Record struct {
	ID    string
	Sort  Time // what the default order goes by
	Span  Span // what a search by time must overlap
	Shape geo.Shape
	// Text is the folded words, with ' ' between words and '\n' between fields
	// or keywords, and words.Also or Then between words that share a position. It has no empty word or field.
	Text string
	// Tags are distinct terms from InstrumentTerm, KeywordTerm and SourceTerm, sorted.
	Tags []string
	// JSON is the stored body. ParseStored makes the same record of it again.
	JSON []byte
	// HasExtras says that it has some property that IsCore does not name, and Undated that its datetime is null.
	HasExtras, Undated bool
	// HasAccess says that it has VisibilityProperty or EmbargoProperty.
	HasAccess bool
	// HasMarks says that it may have a property that tells where one of those came from.
	HasMarks bool
	// Radicals is how many words of Text were written as radicals. Relevance leaves them out of a record's length, so that
	// its rank is the same in every release, and before and after its segment is rebuilt.
	Radicals uint32
}

// The properties that say who may see a record. Package property reads them.
const (
	VisibilityProperty = ownPrefix + "visibility"
	EmbargoProperty    = ownPrefix + "embargo_until"
)

// IsCore reports whether a property is one of those that a Record's own fields are read from.
func IsCore(name string) bool { return noFeature.property(name) != nil }

// noFeature is never written to.
var noFeature feature

// InstrumentTerm is the term under which an instrument is indexed. No word can equal it.
func InstrumentTerm(tag string) string { return "\x01" + words.FoldTag(tag) }

// KeywordTerm is the term under which a whole keyword is indexed. No word can equal it.
func KeywordTerm(tag string) string { return "\x02" + words.FoldTag(tag) }

const sourceMark = "\x03"

// SourceTerm is the term under which a source is indexed, exactly as it is written. No word can equal it.
func SourceTerm(source string) string { return sourceMark + source }

// Source returns the value of SourceProperty, or "" if the record has none.
func (r *Record) Source() string {
	for _, tag := range r.Tags {
		if source, ok := strings.CutPrefix(tag, sourceMark); ok {
			return source
		}
	}
	return ""
}

// Words yields the words of the text in order, repeats included.
func (r *Record) Words() iter.Seq[string] {
	return func(yield func(string) bool) {
		for text := r.Text; text != ""; {
			n := WordLen(text)
			if !yield(text[:n]) {
				return
			}
			text = text[min(n+1, len(text)):]
		}
	}
}

// WordLen returns the length of the first word of a Record's Text. It looks at eight bytes at a time, since a loop
// that ends with each word is mispredicted.
func WordLen(text string) (n int) {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	for ; n+8 <= len(text); n += 8 {
		v := binary.LittleEndian.Uint64(wire.Borrowed(text[n:]))
		if ends := (v - (' '+1)*ones) &^ v & tops; ends != 0 {
			return n + bits.TrailingZeros64(ends)/8
		}
	}
	for n < len(text) && text[n] > ' ' {
		n++
	}
	return n
}
