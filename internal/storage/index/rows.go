package index

import (
	"encoding/binary"
	"math"
	"math/bits"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// Docs are stored in groups. What a search reads of every candidate is
// in a short entry, and what it reads of few is in a row.
//
//	group: | row ... | entry ... | 0 u64 | head |        entries.go; formats 2 to 4 end with | 0 u32 |
//	                 ^ the group's offset; a row starts `back` bytes before it
//	row:   | id | footprint | before, after | words | coded body |
//
// The id is as in idcode.go, and the packed footprint follows its length. Before and after (the span,
// from the sort time) are there only if reach is not 0, and words only if
// length is 255. The numbers in a row are uvarints.
const (
	// packedGroupDocs is the docs in a group. A damaged page of entries costs the records that they lead to, so it is
	// small enough that most of any page is rows.
	packedGroupDocs = 256
	// Before format 5, a group had groupDocs, and an entry took entryBytes.
	groupDocs, entryBytes = 1024, 22

	longText = math.MaxUint8

	// A reach is the bit length of the furthest that a doc's span extends from
	// its sort time, which decides most tests of time without reading the row.
	instant    = 0
	strayReach = 127 // the span does not hold the sort time
)

// row is everything stored about a doc but its terms.
type row struct {
	id    []byte
	shape geo.Shape
	sort  record.Time
	span  record.Span
	words uint32
	body  []byte // coded with the segment's phrase book
	seq   uint64 // of its write, if that is known; only a builder uses it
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
	ids     *idSpelling
	start   uint64  // of the open group's rows
	entries []entry // of the open group
	groups  []byte  // the head of each closed group
	packed  []byte
}

func (w *rowWriter) add(r *row) {
	if len(w.entries) == 0 {
		w.start = w.out.offset()
	}
	e := entry{back: uint32(w.out.offset() - w.start), sort: r.sort, reach: r.reach(), words: byte(min(r.words, longText))}
	e.where, e.exact = locate(r.shape)
	if w.packed, w.entries = w.packed[:0], append(w.entries, e); !e.exact {
		w.packed = r.shape.AppendPacked(w.packed)
	}
	b := wire.AppendBytes(w.ids.append(w.out.buf, r.id), w.packed)
	if e.reach != instant {
		b = binary.AppendUvarint(b, uint64(r.sort-r.span.Start))
		b = binary.AppendUvarint(b, uint64(r.span.End-r.sort))
	}
	if r.words >= longText {
		b = binary.AppendUvarint(b, uint64(r.words))
	}
	w.out.buf = b
	w.out.write(r.body)
	if len(w.entries) == packedGroupDocs {
		w.closeGroup()
	}
}

func (w *rowWriter) closeGroup() {
	at := w.out.offset()
	size := w.out.narrow(at-w.start, "a group of records")
	for i := range w.entries {
		w.entries[i].back = size - w.entries[i].back
	}
	var head [groupHeadBytes]byte
	w.out.buf, head = appendEntries(w.out.buf, w.entries, len(w.groups)/groupHeadBytes, at)
	w.groups = append(w.groups, head[:]...)
	w.out.write(head[:])
	w.entries = w.entries[:0]
}

// finish returns the place of the groups' offsets.
func (w *rowWriter) finish() extent {
	if len(w.entries) > 0 {
		w.closeGroup()
	}
	w.out.align()
	return w.out.write(w.groups)
}
