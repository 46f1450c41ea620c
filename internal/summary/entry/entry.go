// Package entry says which words, prefixes and ids some records have, and for each word when, where and beside which
// others it was used. A [Run] holds such entries in order of key, and runs merge by union. Only their owner has them:
// other members get the tiers that are built from them.
//
// Times are whole seconds since 1970, rounded outwards.
package entry

import (
	"cmp"
	"math"
	"slices"

	"tidewater/internal/summary/cells"
)

// Never and Whenever are before and after every time.
const (
	Never    int64 = math.MinInt64
	Whenever int64 = math.MaxInt64
)

// Span is a range of times, ends included, that holds both a record's span and its sort time.
type Span struct {
	Start, End int64
	// Badge is a few arbitrary bits that all words of the record share, or AnyBadge.
	Badge int16
}

const (
	// AnyBadge is the Badge of a span that may stand for any records within it.
	AnyBadge = -1
	// BadgeBits is the size of the other badges.
	BadgeBits = 7
	// MaxSpans is the most records of which an Entry has every span.
	MaxSpans = 256
	// FewSpans is the most spans of an Entry with more records.
	FewSpans = 32
)

// Visit is the end of the newest record with some word in a square, and the start of the oldest.
type Visit struct {
	Square      cells.Square
	Time, Since int64
}

// Entry is all that is known of the records that have a key. One that is no Word has only the key.
type Entry struct {
	Key        Key
	Records    int64
	Neighbours Neighbours
	// Spans are those of its last records, the latest first. See CoversEarlier.
	Spans  []Span
	Visits []Visit // in order of square
}

func laterFirst(a, b Span) int {
	if a.End != b.End {
		return cmp.Compare(b.End, a.End)
	}
	return cmp.Or(cmp.Compare(b.Start, a.Start), cmp.Compare(b.Badge, a.Badge))
}

// CoversEarlier reports whether the span at an index stands for all earlier records too, whatever its Badge.
func (e *Entry) CoversEarlier(index int) bool { return index == FewSpans-1 && e.Records > MaxSpans }

// trimSpans leaves no more spans than e may have. They must be in order.
func (e *Entry) trimSpans() {
	if e.Spans = slices.Compact(e.Spans); len(e.Spans) <= FewSpans || !e.CoversEarlier(FewSpans-1) {
		return
	}
	rest := &e.Spans[FewSpans-1]
	for _, s := range e.Spans[FewSpans:] {
		rest.Start = min(rest.Start, s.Start)
	}
	e.Spans = e.Spans[:FewSpans]
}

func bySquare(a, b Visit) int { return int(a.Square) - int(b.Square) }

func (v *Visit) widen(time, since int64) { v.Time, v.Since = max(v.Time, time), min(v.Since, since) }

// joinVisits leaves one visit for each square, of some that are in order.
func joinVisits(visits []Visit) []Visit {
	kept := visits[:0]
	for _, v := range visits {
		if last := len(kept) - 1; last >= 0 && kept[last].Square == v.Square {
			kept[last].widen(v.Time, v.Since)
		} else {
			kept = append(kept, v)
		}
	}
	return kept
}

// mergeInto adds b to a, in a's memory. Both are in order, and so is the result.
func mergeInto[T any](a, b []T, compare func(T, T) int) []T {
	i, j := len(a)-1, len(b)-1
	for a = append(a, b...); j >= 0; {
		if i >= 0 && compare(a[i], b[j]) > 0 {
			a[i+j+1], i = a[i], i-1
		} else {
			a[i+j+1], j = b[j], j-1
		}
	}
	return a
}

// add makes e cover the records of another entry too.
func (e *Entry) add(o *Entry) {
	e.Records, e.Neighbours = e.Records+o.Records, e.Neighbours.Union(o.Neighbours)
	e.Spans, e.Visits = mergeInto(e.Spans, o.Spans, laterFirst), joinVisits(mergeInto(e.Visits, o.Visits, bySquare))
	e.trimSpans()
}

// Coarsen leaves no more than most visits, or twice cells.FewSquares. The newest keep their squares, and take up to
// half of that. The others move to the wider squares that hold them, a level at a time.
func (e *Entry) Coarsen(most int) {
	if most = max(most, 2*cells.FewSquares); len(e.Visits) <= most {
		return
	}
	slices.SortFunc(e.Visits, func(a, b Visit) int { return cmp.Or(cmp.Compare(b.Time, a.Time), bySquare(a, b)) })
	older := e.Visits[most/2:]
	for level := 0; len(older) > most-most/2; level++ {
		for i, v := range older {
			if v.Square.Level() == level {
				older[i].Square = v.Square.Wider()
			}
		}
		slices.SortFunc(older, bySquare)
		older = joinVisits(older)
	}
	e.Visits = e.Visits[:most/2+len(older)]
	slices.SortFunc(e.Visits, bySquare)
	e.Visits = joinVisits(e.Visits)
}

// limit keeps the visits of an entry in a run in proportion to its records, however long their tracks.
func (e *Entry) limit() { e.Coarsen(int(min(64+4*e.Records, 1<<16))) }
