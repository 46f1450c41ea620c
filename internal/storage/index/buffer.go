package index

import (
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Buffer indexes the newest records in memory, until there are enough for a segment. Docs are only ever appended, by
// one writer at a time. Readers use a View, which needs no lock and does not see later docs.
type Buffer struct {
	docs View   // everything added; only the writer touches it
	keys []Key  // of the last record
	seq  uint64 // of the next

	columns bufferColumns
}

// bufferDoc is what a search reads of a candidate before its record.
type bufferDoc struct {
	sort  record.Time
	span  record.Span
	box   geo.Box
	words uint32
	seq   uint64
}

// NewBuffer returns an empty buffer.
func NewBuffer() *Buffer {
	b := new(Buffer)
	b.docs.buffer, b.docs.terms, b.docs.ids = b, newPostings(), newPostings()
	return b
}

// Begin gives the sequence of the write that makes the docs added from now on.
func (b *Buffer) Begin(seq uint64) { b.seq = seq }

// Add appends a record, which must not change from then on, and returns its doc.
func (b *Buffer) Add(r *record.Record) (doc uint32) {
	v := &b.docs
	doc = uint32(len(v.records))
	if access := property.AccessOf(r); access != (property.Access{}) {
		v.restricted = append(v.restricted, restrictedDoc{access, doc})
	}
	b.keys = appendTermKeys(append(b.keys[:0], NewKey(r.ID)), r)
	id, terms := b.keys[:1], b.keys[1:]
	v.ids.warmSlots(id)
	v.terms.warm(terms)
	for _, term := range terms {
		v.terms = v.terms.add(term, doc)
	}
	words := len(terms) - len(r.Tags) - int(r.Radicals)
	v.ids, v.words = v.ids.add(id[0], doc), v.words+int64(words)

	sum := envelopeOf(&row{shape: r.Shape, sort: r.Sort, span: r.Span})
	v.root.add(&sum)
	box := r.Shape.Bounds()
	v.records = append(roomy(v.records), r)
	v.docs = append(roomy(v.docs), bufferDoc{r.Sort, r.Span, box, uint32(words), b.seq})
	v.boxes = append(roomy(v.boxes), roughen(box.West, box.South, box.East, box.North))
	v.last.add(&sum)
	for i, order := range leaderOrders {
		if leader := &v.last.leaders.docs[i]; *leader == 0 || comesFirst(order, r, v.records[*leader-1]) {
			*leader = doc + 1
		}
	}
	if doc%leafDocs == leafDocs-1 {
		v.full, v.last = append(v.full, v.last), envelope{}
	}
	const overhead, postingsPerTextByte = 300, 3
	v.bytes += overhead + len(r.JSON) + len(r.Shape) + (1+postingsPerTextByte)*len(r.Text)
	return doc
}

func comesFirst(order query.Order, a, b *record.Record) bool {
	return order.Rank(a.Sort) > order.Rank(b.Sort) || a.Sort == b.Sort && a.ID < b.ID
}

// roomy doubles the capacity of a full slice. Growing by a quarter, as append does, would copy each element four times.
func roomy[T any](s []T) []T {
	if len(s) < cap(s) {
		return s
	}
	return slices.Grow(s, len(s)+1)
}

// View returns what has been added so far. Only the writer may call it.
func (b *Buffer) View() *View { return new(b.docs) }
