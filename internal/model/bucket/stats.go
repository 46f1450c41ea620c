package bucket

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
)

// Stats sums up some numbers. The zero Stats is of none.
type Stats struct {
	Count         int64
	Min, Max, Sum float64
}

// StatsOf returns those of one value, which are of none unless it is a Number. An infinity counts as the largest float.
func StatsOf(v property.Value) Stats {
	if v.Kind() != property.Number {
		return Stats{}
	}
	f := min(max(v.Nearest(), -math.MaxFloat64), math.MaxFloat64)
	return Stats{1, f, f, f}
}

// With returns the stats of the numbers of both.
func (s Stats) With(o Stats) Stats {
	switch {
	case s.Count == 0:
		return o
	case o.Count == 0:
		return s
	}
	return Stats{s.Count + o.Count, min(s.Min, o.Min), max(s.Max, o.Max), s.Sum + o.Sum}
}

// append encodes s.
//
//	| count uvarint | min f64 | max f64 | sum f64 |
func (s Stats) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(s.Count))
	for _, f := range [...]float64{s.Min, s.Max, s.Sum} {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(f))
	}
	return dst
}

func readStats(r *wire.Reader) Stats {
	float := func() float64 { return math.Float64frombits(r.Uint64()) }
	s := Stats{int64(r.Int(maxOverflow)), float(), float(), float()}
	if ordered := -math.MaxFloat64 <= s.Min && s.Min <= s.Max && s.Max <= math.MaxFloat64; !ordered {
		r.Fail()
	}
	return s
}

// AddStats gives each of t's buckets the stats that another table has for its key.
func (t *Table) AddStats(o *Table) {
	for i, s := range o.Stats {
		if at, found := slices.BinarySearchFunc(t.Buckets, o.Buckets[i], ByKey); found {
			if t.Stats == nil {
				t.Stats = make([]Stats, len(t.Buckets))
			}
			t.Stats[at] = t.Stats[at].With(s)
		}
	}
}

// StatsFor returns those of one key.
func (t *Table) StatsFor(key Key) Stats {
	if at, found := slices.BinarySearchFunc(t.Buckets, Bucket{Key: key}, ByKey); found && at < len(t.Stats) {
		return t.Stats[at]
	}
	return Stats{}
}

// Labels yields the keys of a stored body under a grouping by Property: the label of each value, once.
// Columns cannot tell a number from a string that spells it, so such a string stands in place of all the record's
// numbers there. Booleans go the same way.
func (g *Grouping) Labels(r *property.Reader, body []byte, yield func(Key)) {
	var byKind [property.Text + 1][]string
	var spelt [property.Text + 1]bool
	r.Each(body, g.By, func(v property.Value) {
		if label, ok := v.Label(); ok {
			byKind[v.Kind()], spelt[v.Spells()] = append(byKind[v.Kind()], strings.Clone(label)), true
		}
	})
	for kind, labels := range byKind {
		if slices.Sort(labels); !spelt[kind] {
			for _, label := range slices.Compact(labels) {
				yield(Key{Text: label})
			}
		}
	}
}

// StatsIn returns the stats of a stored body: those of its distinct numbers in the property Of.
func (g *Grouping) StatsIn(r *property.Reader, body []byte) (s Stats) {
	var values []string
	r.Each(body, g.Of, func(v property.Value) { values = append(values, strings.Clone(string(v))) })
	slices.Sort(values)
	for _, v := range slices.Compact(values) {
		s = s.With(StatsOf(property.Value(v)))
	}
	return s
}
