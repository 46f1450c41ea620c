// Package field turns the records and searches of the field corpus into entries and wants, without parsing any text.
package field

import (
	"cmp"
	"math"
	"slices"

	"tidewater/experiments/format/tier"
	"tidewater/internal/model/geo"
	"tidewater/internal/summary"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// Tags are words with one of these bits.
const keywordBit, instrumentBit corpus.Word = 1 << 61, 1 << 60

func keyOf(n uint64, kind tier.Kind) tier.Key {
	d := corpus.NewDice(n, uint64(kind))
	return tier.NewKey(d.Uint64(), kind)
}

// empty is the word that every record has.
const empty corpus.Word = 1 << 59

// EmptyKey returns the key of the empty word in one of 32 slices.
func EmptyKey(slice int) tier.Key { return tier.NewKey(uint64(slice)<<59, tier.Word) }

// Terms appends a record's words and tags.
func Terms(dst []corpus.Word, r *corpus.Record) []corpus.Word {
	dst = append(dst, r.Words...)
	for _, w := range r.Words[r.Keywords:] {
		dst = append(dst, w|keywordBit)
	}
	return appendInstruments(dst, r.Instruments)
}

func appendInstruments(dst []corpus.Word, set uint32) []corpus.Word {
	for i := 0; set>>i != 0; i++ {
		if set>>i&1 != 0 {
			dst = append(dst, corpus.Word(i)|instrumentBit)
		}
	}
	return dst
}

// Sought returns a search's tags and words, in the order of a pruner's keys. A match has one of the instruments, and all of the others.
func Sought(q *mix.Query) []corpus.Word {
	terms := appendInstruments(nil, q.Instruments)
	if q.Keyword != 0 {
		terms = append(terms, q.Keyword|keywordBit)
	}
	return slices.Compact(append(terms, q.Words...))
}

// WordKey returns the key of a word or tag.
func WordKey(w corpus.Word) tier.Key { return keyOf(uint64(w), tier.Word) }

// PrefixKey returns the key of the start of a word.
func PrefixKey(start string) tier.Key { return keyOf(uint64(summary.PrefixKey(start)), tier.Prefix) }

// Before and After return the bit of a word among another's neighbours.
func Before(w corpus.Word) uint64 { return 1 << (uint64(w) * 0x9e3779b97f4a7c15 >> 59) }

// After is described with Before.
func After(w corpus.Word) uint64 { return Before(w) << 32 }

// Boxes yields boxes around a footprint, about as geo.Shape.Boxes does.
func Boxes(f *corpus.Footprint, yield func(geo.Box)) {
	box := func(points ...corpus.Point) geo.Box {
		b := corpus.Bounds(points)
		return geo.Box{West: float64(b.Min.X) / corpus.Degree, South: float64(b.Min.Y) / corpus.Degree, East: float64(b.Max.X) / corpus.Degree, North: float64(b.Max.Y) / corpus.Degree}
	}
	for _, p := range f.Parts {
		whole := box(p.Points...)
		if p.Kind != corpus.Line || max(whole.East-whole.West, whole.North-whole.South) <= 0.25 {
			yield(whole)
			continue
		}
		for i, to := range p.Points[1:] {
			from := p.Points[i]
			n := int32(math.Ceil(from.Degrees(to)/0.25 + 1e-9))
			at := func(k int32) corpus.Point {
				return corpus.Point{X: from.X + (to.X-from.X)*k/n, Y: from.Y + (to.Y-from.Y)*k/n}
			}
			for k := range n {
				yield(box(at(k), at(k+1)))
			}
		}
	}
}

type occasion struct {
	span     tier.Span
	square   tier.Square
	from, to int32 // its terms
}

// Entries returns the entries of some records, in order of key.
func Entries(c *corpus.Corpus, versions []corpus.Version) []tier.Entry {
	var (
		entries, others []tier.Entry
		r               corpus.Record
		words           []corpus.Word
		squares         []tier.Square
		terms           []int32
		uses, visits    []occasion
		text            []byte
	)
	index := map[corpus.Word]int32{}
	for _, v := range versions {
		c.Fill(&r, v)
		o := occasion{span: tier.Span{Start: r.Start, End: r.End, Badge: int16(v.Index * 0x9e3779b97f4a7c15 >> 57)}, from: int32(len(terms))}
		words = append(Terms(words[:0], &r), empty)
		for i, w := range words {
			at, known := index[w]
			if !known {
				at, index[w], entries = int32(len(entries)), int32(len(entries)), append(entries, tier.Entry{Key: WordKey(w)})
				if text = text[:0]; i < len(r.Words) {
					text = w.Append(text)
				}
				for n := summary.MinPrefix; n <= min(len(text), 8); n++ {
					others = append(others, tier.Entry{Key: PrefixKey(string(text[:n]))})
				}
			}
			e := &entries[at]
			if e.Records, terms = e.Records+1, append(terms, at); i > 0 && i < r.Keywords && i != r.Description {
				e.Neighbours |= Before(words[i-1])
				entries[terms[len(terms)-2]].Neighbours |= After(w)
			}
		}
		text = c.Members[v.Archive].AppendID(text[:0], v.Index)
		if id := keyOf(uint64(summary.IDKey(string(text))), tier.ID); len(others) == 0 || others[len(others)-1].Key != id {
			others = append(others, tier.Entry{Key: id})
		}
		o.to, squares = int32(len(terms)), squares[:0]
		Boxes(&r.Footprint, func(b geo.Box) { squares = tier.AppendSquares(squares, b) })
		slices.Sort(squares)
		for _, o.square = range slices.Compact(squares) {
			visits = append(visits, o)
		}
		uses = append(uses, o)
	}
	slices.SortFunc(uses, func(a, b occasion) int {
		return cmp.Or(cmp.Compare(b.span.End, a.span.End), cmp.Compare(b.span.Start, a.span.Start), cmp.Compare(b.span.Badge, a.span.Badge))
	})
	for _, o := range uses {
		for _, at := range terms[o.from:o.to] {
			switch e, n := &entries[at], len(entries[at].Spans); {
			case n == tier.MaxSpans:
				e.Spans[n-1].Start = min(e.Spans[n-1].Start, o.span.Start)
			case n == 0 || e.Spans[n-1] != o.span:
				e.Spans = append(e.Spans, o.span)
			}
		}
	}
	slices.SortFunc(visits, func(a, b occasion) int {
		return cmp.Or(cmp.Compare(a.square, b.square), cmp.Compare(b.span.End, a.span.End))
	})
	last := make([]tier.Square, len(entries)) // one more than each term's last square
	for _, o := range visits {
		for _, at := range terms[o.from:o.to] {
			if last[at] != o.square+1 {
				last[at], entries[at].Visits = o.square+1, append(entries[at].Visits, tier.Visit{Square: o.square, Time: o.span.End, Since: o.span.Start})
			}
			v := &entries[at].Visits[len(entries[at].Visits)-1]
			v.Since = min(v.Since, o.span.Start)
		}
	}
	if at, known := index[empty]; known {
		for slice := range 32 {
			entries[at].Key = EmptyKey(slice)
			others = append(others, entries[at])
		}
	}
	entries = append(entries, others...)
	order := make([]int32, len(entries))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return cmp.Compare(entries[a].Key, entries[b].Key) })
	sorted := make([]tier.Entry, 0, len(entries))
	for _, i := range order {
		if n := len(sorted); n == 0 || sorted[n-1].Key != entries[i].Key {
			sorted = append(sorted, entries[i])
		}
	}
	return sorted
}

// Writes draws each archive's writes from start on, as tidebench requests does. A delete has no versions to add, and is left out.
func Writes(c *corpus.Corpus, m *mix.Mix, start int64, rate, seconds float64) [][][]corpus.Version {
	writes, writer, records := make([][][]corpus.Version, len(c.Members)), m.Writer(0, 1), 0
	for range int(rate * seconds / m.RecordsPerWrite()) {
		at := start + int64(float64(records)/rate*1e6)
		if at >= start+int64(seconds*1e6) {
			break
		}
		w := writer.Next(at)
		if records += len(w.Versions); !w.Delete {
			writes[w.Versions[0].Archive] = append(writes[w.Versions[0].Archive], w.Versions)
		}
	}
	return writes
}
