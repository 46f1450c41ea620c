// Package bucket sorts matches into buckets by time, map tile, tag or property, and adds such counts up.
package bucket

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// Kind is what a grouping goes by.
type Kind uint8

// The kinds. Those of time go by a record's sort time in UTC, and a week begins on a Monday.
const (
	Day Kind = iota + 1
	Week
	Month
	Quarter
	Year
	Tile // the Web Mercator tile that holds the footprint's centre
	Instrument
	Keyword
	Property // its values, as Labels says
	Whole    // one bucket of all matches, for their stats
	Names    // the names of its properties, each with their types, as NamesIn says
)

// Limits on groupings.
const (
	MaxZoom = 29
	// MaxBuckets is the most that one grouping shows.
	MaxBuckets = 10_000
	// MaxTags is the same for tags.
	MaxTags = 1_000
	// MaxTagBytes is the longest tag that gets a bucket.
	MaxTagBytes = 256
	// MaxGroupings is the most of one search.
	MaxGroupings = 8
)

// Key names a bucket: a period by its first day since 1970, a tile by its column and row, and a tag by its folded text.
type Key struct {
	Number int64
	Text   string
}

// Compare orders keys.
func (k Key) Compare(o Key) int {
	if k.Number != o.Number {
		return cmp.Compare(k.Number, o.Number)
	}
	return strings.Compare(k.Text, o.Text)
}

// Grouping is one way to sort matches into buckets.
type Grouping struct {
	Kind Kind
	Zoom uint8 // of a tile
	// By is the property of the kind Property. Of, if not empty, is the one of which each bucket has Stats.
	By, Of string
	// Limit is the most buckets that are wanted.
	Limit int
	// Depth, if it is more, stands in place of Limit for an owner that knows of it. It is at most MaxDepth.
	Depth int
	// Fixed says that only the buckets of Keys are wanted, which are in order.
	Fixed bool
	Keys  []Key
}

// room returns the most buckets that a table may have.
func (g *Grouping) room() int { return max(g.Limit, g.Depth) }

// ReadsProperties reports whether g goes by properties, or has stats of one.
func (g *Grouping) ReadsProperties() bool { return g.By != "" || g.Of != "" || g.Kind == Names }

// IsTag reports whether keys are text, and a record may be in several buckets.
func (k Kind) IsTag() bool { return k >= Instrument }

// Most returns the greatest Limit.
func (k Kind) Most() int {
	if k.IsTag() && k != Names {
		return MaxTags
	}
	return MaxBuckets
}

// TermPrefix returns what the terms of a kind of tag begin with.
func (k Kind) TermPrefix() string {
	if k == Instrument {
		return record.InstrumentTerm("")
	}
	return record.KeywordTerm("")
}

// Wants reports whether a key gets a bucket.
func (g *Grouping) Wants(key Key) bool {
	if g.Fixed {
		_, found := slices.BinarySearchFunc(g.Keys, key, Key.Compare)
		return found
	}
	if g.Kind == Names {
		key.Text, _ = key.Property()
	}
	return len(key.Text) <= MaxTagBytes && utf8.ValidString(key.Text)
}

// KeysOf yields the buckets of a record. It is the plain meaning of a grouping, which indexes must agree with.
func (g *Grouping) KeysOf(r *record.Record, yield func(Key)) {
	switch {
	case g.Kind == Whole:
		yield(Key{})
	case g.Kind == Names:
		NamesIn(new(property.Reader), r.JSON, yield)
	case g.Kind == Property:
		g.Labels(new(property.Reader), r.JSON, yield)
	case g.Kind.IsTag():
		for _, term := range r.Tags {
			if tag, ok := strings.CutPrefix(term, g.Kind.TermPrefix()); ok {
				yield(Key{Text: tag})
			}
		}
	case g.Kind != Tile:
		yield(Key{Number: g.Kind.periodOf(DayOf(r.Sort)).First})
	case len(r.Shape) > 0:
		yield(Key{Number: (&Grid{Zoom: g.Zoom}).Tile(r.Shape.Centre())})
	}
}

// Name returns a key as clients see it.
func (g *Grouping) Name(key Key) string {
	switch {
	case g.Kind.IsTag():
		return key.Text
	case g.Kind == Tile:
		return fmt.Sprintf("%d/%d/%d", g.Zoom, key.Number>>g.Zoom, key.Number&(1<<g.Zoom-1))
	}
	return StartOf(key.Number).String()
}

// canHave reports whether some record could be in the bucket.
func (g *Grouping) canHave(key Key) bool {
	switch n := key.Number; {
	case !g.Wants(key):
		return false
	case g.Kind.IsTag():
		return n == 0 && (g.Kind != Whole || key.Text == "")
	case g.Kind == Tile:
		return key.Text == "" && n >= 0 && n>>(2*g.Zoom) == 0
	default:
		return key.Text == "" && n >= DayOf(record.MinTime) && n <= DayOf(record.MaxTime) && g.Kind.periodOf(n).First == n
	}
}
