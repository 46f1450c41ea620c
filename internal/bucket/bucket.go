// Package bucket sorts matches into buckets by time, map tile or tag, and adds such counts up.
package bucket

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tidewater/internal/record"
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
)

// Limits on groupings.
const (
	MaxZoom = 29
	// MaxBuckets is the most that one grouping shows, and MaxTags the same for tags.
	MaxBuckets, MaxTags = 10_000, 1_000
	// MaxTagBytes is the longest tag that gets a bucket.
	MaxTagBytes  = 256
	maxGroupings = 8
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
	// Limit is the most buckets that are wanted.
	Limit int
	// Fixed says that only the buckets of Keys are wanted, which are in order.
	Fixed bool
	Keys  []Key
}

// IsTag reports whether a record may be in several buckets.
func (k Kind) IsTag() bool { return k >= Instrument }

// Most returns the greatest Limit.
func (k Kind) Most() int {
	if k.IsTag() {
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
	return len(key.Text) <= MaxTagBytes && utf8.ValidString(key.Text)
}

// KeysOf yields the buckets of a record. It is the plain meaning of a grouping, which indexes must agree with.
func (g *Grouping) KeysOf(r *record.Record, yield func(Key)) {
	switch {
	case g.Kind.IsTag():
		for _, term := range r.Tags {
			if tag, ok := strings.CutPrefix(term, g.Kind.TermPrefix()); ok {
				yield(Key{Text: tag})
			}
		}
	case g.Kind != Tile:
		yield(Key{Number: g.Kind.FirstDay(DayOf(r.Sort))})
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
	return record.Time(key.Number * dayMicros).String()
}

// canHave reports whether some record could be in the bucket.
func (g *Grouping) canHave(key Key) bool {
	switch n := key.Number; {
	case !g.Wants(key):
		return false
	case g.Kind.IsTag():
		return n == 0
	case g.Kind == Tile:
		return key.Text == "" && n >= 0 && n>>(2*g.Zoom) == 0
	default:
		return key.Text == "" && n >= DayOf(record.MinTime) && n <= DayOf(record.MaxTime) && g.Kind.FirstDay(n) == n
	}
}

const (
	daySeconds = 24 * 60 * 60
	dayMicros  = daySeconds * 1_000_000
	// firstDay is 1 January of the year 1, a Monday.
	firstDay = -719_162
)

// DayOf returns the number of a moment's day.
func DayOf(t record.Time) int64 {
	return int64(uint64(int64(t)-firstDay*dayMicros)/dayMicros) + firstDay
}

// FirstDay returns the first day of the period that holds a day.
func (k Kind) FirstDay(day int64) int64 {
	switch k {
	case Day:
		return day
	case Week:
		return day - (day-firstDay)%7
	}
	year, month, _ := time.Unix(day*daySeconds, 0).UTC().Date()
	months := [...]time.Month{Month: 1, Quarter: 3, Year: 12}[k]
	return time.Date(year, month-(month-1)%months, 1, 0, 0, 0, 0, time.UTC).Unix() / daySeconds
}

// Grid finds the tiles of one zoom. It is quickest for points that follow one another in a row of tiles.
type Grid struct {
	Zoom uint8
	// Every latitude strictly between south and north is in row.
	row          int64
	south, north float64
}

// Tile returns the Number of the tile that holds a point. The first and last rows reach the poles.
func (g *Grid) Tile(lon, lat float64) int64 {
	side := float64(int64(1) << g.Zoom)
	if lat <= g.south || lat >= g.north {
		const roundingError = 1e-10
		y := 0.5 - math.Asinh(math.Tan(lat*math.Pi/180))/(2*math.Pi)
		g.row = int64(min(max(y*side, 0), side-1))
		edge := func(row int64) float64 { return math.Atan(math.Sinh(math.Pi*(1-2*float64(row)/side))) * 180 / math.Pi }
		g.south, g.north = edge(g.row+1)+roundingError, edge(g.row)-roundingError
	}
	return min(max(int64((lon+180)/360*side), 0), 1<<g.Zoom-1)<<g.Zoom | g.row
}
