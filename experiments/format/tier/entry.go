package tier

import (
	"cmp"
	"math"
	"slices"
)

// Key is a uniform hash of a word, a tag, a prefix or an id, with its Kind in the two lowest bits.
type Key uint64

// Kind says what a key stands for. Only a Word has a value.
type Kind uint8

// The kinds of key.
const (
	Word Kind = iota
	Prefix
	ID

	kinds
)

// NewKey makes the key of a hash.
func NewKey(hash uint64, kind Kind) Key { return Key(hash&^3) | Key(kind) }

// Kind returns what k stands for.
func (k Key) Kind() Kind { return Kind(k & 3) }

// first returns the number of the node at some depth that has k.
func (k Key) first(depth uint8) uint32 { return uint32(uint64(k) >> (64 - depth)) }

// Never and Whenever are before and after every time. Times are seconds since 1970.
const (
	Never    int64 = math.MinInt64
	Whenever int64 = math.MaxInt64
)

// Span is a range of times, ends included, that covers one record or more.
type Span struct {
	Start, End int64
	// Badge is a few bits of a hash of the record's id, or AnyBadge. In a Finding, spans with a badge are of one record only if they have the same badge and end.
	Badge int16
}

// AnyBadge is the Badge of a span that may stand for any records within it.
const AnyBadge = -1

// Visit is the time of the newest record with some word in a square, and the start of the oldest.
type Visit struct {
	Square      Square
	Time, Since int64
}

// MaxSpans is the most spans of an Entry.
const MaxSpans = 32

// Entry is all that is known of the records that have a key. It does not depend on how they were grouped.
type Entry struct {
	Key        Key
	Records    int64
	Neighbours uint64
	Spans      []Span  // of its last records, the latest first; the last of MaxSpans covers all earlier ones too, whatever its Badge
	Visits     []Visit // in order of square
}

// Merge returns the entries of two lists that are in order of key. It changes neither.
func Merge(a, b []Entry) []Entry {
	both := make([]Entry, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].Key < a[0].Key {
			a, b = b, a
		}
		e := a[0]
		if a = a[1:]; e.Key == b[0].Key {
			e.Records, e.Neighbours = e.Records+b[0].Records, e.Neighbours|b[0].Neighbours
			e.Spans, e.Visits = slices.Concat(e.Spans, b[0].Spans), slices.Concat(e.Visits, b[0].Visits)
			e.Normalize()
			b = b[1:]
		}
		both = append(both, e)
	}
	return append(append(both, a...), b...)
}

// Normalize brings any spans and visits into order, in place.
func (e *Entry) Normalize() {
	slices.SortFunc(e.Spans, func(a, b Span) int {
		return cmp.Or(cmp.Compare(b.End, a.End), cmp.Compare(b.Start, a.Start), cmp.Compare(b.Badge, a.Badge))
	})
	if e.Spans = slices.Compact(e.Spans); len(e.Spans) > MaxSpans {
		for _, s := range e.Spans[MaxSpans:] {
			e.Spans[MaxSpans-1].Start = min(e.Spans[MaxSpans-1].Start, s.Start)
		}
		e.Spans = e.Spans[:MaxSpans]
	}
	slices.SortFunc(e.Visits, func(a, b Visit) int { return cmp.Or(cmp.Compare(a.Square, b.Square), cmp.Compare(b.Time, a.Time)) })
	kept := e.Visits[:0]
	for _, v := range e.Visits {
		if last := len(kept) - 1; last >= 0 && kept[last].Square == v.Square {
			kept[last].Since = min(kept[last].Since, v.Since)
		} else {
			kept = append(kept, v)
		}
	}
	e.Visits = kept
}
