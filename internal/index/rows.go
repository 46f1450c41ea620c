package index

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"unsafe"

	"tidewater/internal/geo"
	"tidewater/internal/record"
)

// Docs are stored in groups of 1,024 (n in the last one). What a search reads
// for every candidate is in columns, and what it reads for few is in rows.
//
//	| row ... | sort i64 × n | back u32 × n, 0 | reach u8 × n | length u8 × n |
//	          ^ the group's offset; a row starts `back` bytes before it
//
//	row: | id | footprint | before, after | words | coded body |
//
// The id and footprint each follow their length. Before and after (the span,
// from the sort time) are there only if reach is not 0, and words only if
// length is 255. All of these numbers are uvarints.
const (
	groupDocs = 1024
	longText  = math.MaxUint8

	// A reach is the bit length of the furthest that a doc's span extends from
	// its sort time, which settles most tests of time without reading the row.
	instant    = 0
	strayReach = math.MaxUint8 // the span does not hold the sort time
)

// row is everything stored about a doc but its terms.
type row struct {
	id    []byte
	shape geo.Shape
	sort  record.Time
	span  record.Span
	words uint32
	body  []byte // coded with the segment's phrase book
}

func (r *row) reach() byte {
	if r.sort < r.span.Start || r.sort > r.span.End {
		return strayReach
	}
	return max(distance(r.span.Start, r.sort), distance(r.sort, r.span.End))
}

// distance is the bit length of the time from early to late.
func distance(early, late record.Time) byte { return byte(bits.Len64(uint64(late - early))) }

// rowWriter writes the groups.
type rowWriter struct {
	out     *pageWriter
	starts  []uint64 // of the open group's rows
	sorts   []byte
	reaches []byte
	lengths []byte
	groups  []byte // the offset of each closed group
}

func (w *rowWriter) add(r *row) {
	reach := r.reach()
	w.starts = append(w.starts, w.out.offset())
	w.sorts = le.AppendUint64(w.sorts, uint64(r.sort))
	w.reaches = append(w.reaches, reach)
	w.lengths = append(w.lengths, byte(min(r.words, longText)))

	b := appendField(appendField(w.out.buf, r.id), r.shape)
	if reach != instant {
		b = binary.AppendUvarint(b, uint64(r.sort-r.span.Start))
		b = binary.AppendUvarint(b, uint64(r.span.End-r.sort))
	}
	if r.words >= longText {
		b = binary.AppendUvarint(b, uint64(r.words))
	}
	w.out.buf = b
	w.out.write(r.body)
	if len(w.starts) == groupDocs {
		w.closeGroup()
	}
}

func (w *rowWriter) closeGroup() {
	end := w.out.offset()
	if end-w.starts[0] > math.MaxUint32 {
		w.out.err = errors.New("1,024 records take more than 4 GiB")
	}
	w.groups = le.AppendUint64(w.groups, end)
	w.out.write(w.sorts)
	for _, start := range append(w.starts, end) {
		w.out.buf = le.AppendUint32(w.out.buf, uint32(end-start))
	}
	w.out.write(w.reaches)
	w.out.write(w.lengths)
	w.starts, w.sorts, w.reaches, w.lengths = w.starts[:0], w.sorts[:0], w.reaches[:0], w.lengths[:0]
}

// finish returns the place of the groups' offsets.
func (w *rowWriter) finish() extent {
	if len(w.starts) > 0 {
		w.closeGroup()
	}
	return w.out.write(w.groups)
}

// group reads the columns and rows of one group, by the segment's doc numbers.
type group struct {
	pages *pages
	at, n uint64
}

func (s *Segment) groupOf(doc uint32) group {
	i := doc / groupDocs
	return group{&s.pages, s.pages.uint64(s.layout.Groups.At + 8*uint64(i)), uint64(min(s.layout.Docs-i*groupDocs, groupDocs))}
}

func (g group) sort(doc uint32) record.Time {
	return record.Time(g.pages.uint64(g.at + 8*uint64(doc%groupDocs)))
}

// sorts is the sort column of one leaf.
func (g group) sorts(leaf uint32) sortColumn {
	first := uint64(leaf << leafBits % groupDocs)
	return g.pages.read(g.at+8*first, 8*min(g.n-first, leafDocs))
}

type sortColumn []byte

func (c sortColumn) at(doc uint32) record.Time {
	return record.Time(le.Uint64(c[doc%leafDocs*8:]))
}

func (g group) reach(doc uint32) byte {
	return g.pages.read(g.at+12*g.n+4+uint64(doc%groupDocs), 1)[0]
}

func (g group) length(doc uint32) byte {
	return g.pages.read(g.at+13*g.n+4+uint64(doc%groupDocs), 1)[0]
}

func (g group) words(doc uint32) uint32 {
	if n := g.length(doc); n < longText {
		return uint32(n)
	}
	return g.row(doc).words
}

// head reads the start of a row.
func (g group) head(doc uint32) (id []byte, shape geo.Shape, rest []byte) {
	backs := g.pages.read(g.at+8*g.n+4*uint64(doc%groupDocs), 8)
	start, end := le.Uint32(backs), le.Uint32(backs[4:])
	id, rest = field(g.pages.read(g.at-uint64(start), uint64(start-end)))
	shape, rest = field(rest)
	return id, shape, rest
}

func (g group) row(doc uint32) row {
	r := row{sort: g.sort(doc), words: uint32(g.length(doc))}
	r.id, r.shape, r.body = g.head(doc)
	var before, after, words uint64
	if g.reach(doc) != instant {
		before, r.body = uvarint(r.body)
		after, r.body = uvarint(r.body)
	}
	r.span = record.Span{Start: r.sort - record.Time(before), End: r.sort + record.Time(after)}
	if r.words == longText {
		words, r.body = uvarint(r.body)
		r.words = uint32(words)
	}
	return r
}

// overlaps reports whether the span of a doc with that sort time overlaps span.
func (g group) overlaps(doc uint32, sort record.Time, span record.Span) bool {
	reach := g.reach(doc)
	switch {
	case sort < span.Start:
		if distance(sort, span.Start) > reach {
			return false
		}
	case sort > span.End:
		if distance(span.End, sort) > reach {
			return false
		}
	case reach != strayReach:
		return true
	}
	return g.row(doc).span.Overlaps(span)
}

func (s *Segment) row(doc uint32) row { return s.groupOf(doc).row(doc) }

func (s *Segment) id(doc uint32) string {
	id, _, _ := s.groupOf(doc).head(doc)
	return unsafe.String(unsafe.SliceData(id), len(id)) //nolint:gosec // a segment's bytes never change
}
