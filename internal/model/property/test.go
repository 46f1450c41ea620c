package property

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/work"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// Test is a set of values. A property passes if any of its values is in the set.
type Test struct {
	Name string
	// Edges are ascending, and even in number. Each pair is a range, from its first up to but not including its second.
	Edges []Value
	// Like, if not nil, must match too. The ranges then hold only Text.
	Like *Pattern
	// Fold says that Text goes through Fold before it is tested.
	Fold bool
}

// AnyValue returns the edges that hold every value.
func AnyValue() []Value { return []Value{Other.First(), kinds.First()} }

// Range is the values from From up to but not including To.
type Range struct{ From, To Value }

// EdgesOf returns the edges that hold some ranges, none of them empty. It sorts the ranges.
func EdgesOf(ranges []Range) (edges []Value) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	for _, r := range ranges {
		if last := len(edges) - 1; last > 0 && r.From <= edges[last] {
			edges[last] = max(edges[last], r.To)
		} else {
			edges = append(edges, r.From, r.To)
		}
	}
	return edges
}

// Valid reports whether t keeps the rules on its fields.
func (t *Test) Valid() bool {
	for i, edge := range t.Edges {
		if edge == "" || i > 0 && edge <= t.Edges[i-1] {
			return false
		}
	}
	n := len(t.Edges)
	return n > 0 && n%2 == 0 && len(t.Name) <= MaxName && (t.Like == nil || t.Edges[0] >= Text.First() && t.Edges[n-1] <= Text.End())
}

// Ranges yields each range of t's edges.
func (t *Test) Ranges() iter.Seq2[Value, Value] {
	return func(yield func(from, to Value) bool) {
		for i := 0; i < len(t.Edges) && yield(t.Edges[i], t.Edges[i+1]); i += 2 {
		}
	}
}

// Has reports whether a value is in the set.
func (t *Test) Has(v Value) bool { return t.HasMetered(v, nil) }

// HasMetered is Has, but ends soon after m says stop. Its result then means nothing.
func (t *Test) HasMetered(v Value, m work.Meter) bool {
	if m.Stops(1 + len(v)/4) {
		return false
	}
	if t.Fold && v.Kind() == Text {
		var room [64]byte
		v = Value(wire.Lent(appendFolded(room[:0], string(v), words.FoldCase)))
	}
	i, found := slices.BinarySearch(t.Edges, v)
	return (i%2 == 0) == found && (t.Like == nil || t.Like.Match(string(v[1:]), m))
}

// HasString is HasMetered for the values of a string: its text, and the time or the number that it spells.
func (t *Test) HasString(s string, m work.Meter) bool {
	if t.HasMetered(OfText(s), m) {
		return true
	}
	if !t.BeyondText() {
		return false
	}
	if at, typ := ParseTime(s); typ != 0 {
		return t.Has(OfTime(at))
	}
	return spellsNumber(s) && t.Has(OfNumber(s))
}

// BeyondText reports whether the set has values that are not Text.
func (t *Test) BeyondText() bool {
	return t.Edges[0] < Text.First() || t.Edges[len(t.Edges)-1] > Text.End()
}

// NeedsUnsigned reports whether t may tell apart numbers from 2⁶³ to 2⁶⁴ that are the same as a float64.
func (t *Test) NeedsUnsigned() bool {
	i, _ := slices.BinarySearch(t.Edges, unsigned.From)
	return i < len(t.Edges) && t.Edges[i] < unsigned.To
}

// NeedsNumbers reports whether a string may pass t only by the number that it spells.
func (t *Test) NeedsNumbers() bool {
	return t.Touches(leastNumber, greatestNumber) && (t.Edges[0] > leastNumber || t.Edges[1] < Text.End())
}

// Recased reports whether t folds the case of text that is words.Recased.
func (t *Test) Recased() bool {
	return t.Fold && (t.Like != nil && words.Recased(t.Like.String()) ||
		slices.ContainsFunc(t.Edges, func(edge Value) bool { return edge.Kind() == Text && words.Recased(string(edge)) }))
}

// Touches reports whether the edges hold any value from low to high, both included.
func (t *Test) Touches(low, high Value) bool {
	i, found := slices.BinarySearch(t.Edges, low)
	if found {
		i++
	}
	return i%2 == 1 || i < len(t.Edges) && t.Edges[i] <= high
}

// Times returns the shortest span around the times in the set, and whether that is all that matters
// of a string that is a time: it passes only if its time does.
func (t *Test) Times() (span record.Span, decide bool) {
	span = record.Span{Start: record.MaxTime, End: record.MinTime}
	for from, to := range t.Ranges() {
		if from, to = max(from, OfTime(record.MinTime)), min(to, OfTime(record.MaxTime).Next()); from >= to {
			continue
		}
		within := record.Span{Start: from.Time(), End: to.Time()}
		if OfTime(within.Start) < from {
			within.Start++
		}
		if OfTime(within.End) == to {
			within.End--
		}
		span = span.Union(within)
	}
	return span, t.Like == nil && (t.Edges[0] >= Time.First() || span == record.AllTime && len(t.Edges) == 2)
}

// Runs returns some text that every string in the set has, if case counts. A space stands for either end of the string.
func (t *Test) Runs() []string {
	switch from := t.Edges[0]; {
	case t.Fold || len(t.Edges) > 2 || from.Kind() != Text:
		return nil
	case t.Like != nil:
		return strings.Split(" "+strings.Join(t.Like.pieces, "\xff")+" ", "\xff")
	case t.Edges[1] == from.Next():
		return []string{" " + string(from[1:]) + " "}
	case t.Edges[1] == from+"\xff":
		return []string{" " + string(from[1:])}
	}
	return nil
}

// Passes reports whether the property of a stored body passes. It tells m of its work, as HasMetered does.
func (t *Test) Passes(r *Reader, body []byte, m work.Meter) (passes bool) {
	r.read(body, t.Name, m, func(_ string, v Value, _ Type) { passes = passes || t.HasMetered(v, m) })
	return passes
}

// String describes t for logs and tests.
func (t *Test) String() string {
	return fmt.Sprintf("%s in %q like %v fold %v", t.Name, t.Edges, t.Like, t.Fold)
}

// Fold returns s under words.FoldCase.
func Fold(s string) string { return string(appendFolded(nil, s, words.FoldCase)) }

// appendFolded folds ASCII itself, and passes the rest to fold.
func appendFolded(dst []byte, s string, fold func(string) string) []byte {
	for i := range len(s) {
		switch c := s[i]; {
		case c >= utf8.RuneSelf:
			return append(dst, fold(strings.Clone(s[i:]))...) // the clone lets a caller keep s on its stack
		case 'A' <= c && c <= 'Z':
			dst = append(dst, c+'a'-'A')
		default:
			dst = append(dst, c)
		}
	}
	return dst
}
