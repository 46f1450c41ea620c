package index

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/transport/wire"
)

// Docs are stored in groups of 1,024. What a search reads of every candidate is
// in a short entry, and what it reads of few is in a row.
//
//	group: | row ... | entry ... | 0 u32 |
//	                 ^ the group's offset; a row starts `back` bytes before it
//	entry: | back u32 | sort i64 | exact bit, reach u7 | length u8 | locator |
//	row:   | id | footprint | before, after | words | coded body |
//
// The id and the packed footprint each follow their length. Before and after (the span,
// from the sort time) are there only if reach is not 0, and words only if
// length is 255. The numbers in a row are uvarints.
const (
	groupDocs  = 1024
	entryBytes = 22
	longText   = math.MaxUint8

	// A reach is the bit length of the furthest that a doc's span extends from
	// its sort time, which decides most tests of time without reading the row.
	instant    = 0
	strayReach = 127 // the span does not hold the sort time

	exactBit = 128 // the locator is the footprint, and the row's is empty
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
	start   uint64 // of the open group's rows
	entries []byte // of the open group; until it closes, `back` counts forward from start
	groups  []byte // the offset of each closed group
	packed  []byte
}

func (w *rowWriter) add(r *row) {
	if len(w.entries) == 0 {
		w.start = w.out.offset()
	}
	reach := r.reach()
	w.entries = le.AppendUint64(le.AppendUint32(w.entries, uint32(w.out.offset()-w.start)), uint64(r.sort))
	where, exact := locate(r.shape)
	flags := reach | exactBit
	if w.packed = w.packed[:0]; !exact {
		flags, w.packed = reach, r.shape.AppendPacked(w.packed)
	}
	w.entries = le.AppendUint64(append(w.entries, flags, byte(min(r.words, longText))), uint64(where))

	b := wire.AppendBytes(wire.AppendBytes(w.out.buf, r.id), w.packed)
	if reach != instant {
		b = binary.AppendUvarint(b, uint64(r.sort-r.span.Start))
		b = binary.AppendUvarint(b, uint64(r.span.End-r.sort))
	}
	if r.words >= longText {
		b = binary.AppendUvarint(b, uint64(r.words))
	}
	w.out.buf = b
	w.out.write(r.body)
	if len(w.entries) == groupDocs*entryBytes {
		w.closeGroup()
	}
}

func (w *rowWriter) closeGroup() {
	size := w.out.narrow(w.out.offset()-w.start, "1,024 records")
	for entry := range slices.Chunk(w.entries, entryBytes) {
		le.PutUint32(entry, size-le.Uint32(entry))
	}
	w.groups = le.AppendUint64(w.groups, w.out.write(le.AppendUint32(w.entries, 0)).At)
	w.entries = w.entries[:0]
}

// finish returns the place of the groups' offsets.
func (w *rowWriter) finish() extent {
	if len(w.entries) > 0 {
		w.closeGroup()
	}
	return w.out.write(w.groups)
}
