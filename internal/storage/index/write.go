package index

import (
	"fmt"
	"io"
	"runtime"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// Write writes a segment of records, whose ids must be distinct, and returns the
// doc of each. Like, if not nil, should be the archive's largest segment: sharing
// its phrase book lets later merges copy bodies without recoding them.
func Write(w io.Writer, records []*record.Record, like *Segment) (docs []uint32, err error) {
	return write(w, records, func(int32) uint64 { return 0 }, like)
}

// Write writes the live docs as a segment, which knows their sequences, and returns what became of each doc, as Merge does.
func (v *View) Write(w io.Writer, deleted Bitmap, like *Segment) (moved []uint32, err error) {
	var records []*record.Record
	var from []int
	for doc, r := range v.records {
		if moved = append(moved, Dropped); !deleted.Has(uint32(doc)) {
			records, from = append(records, r), append(from, doc)
		}
	}
	docs, err := write(w, records, func(i int32) uint64 { return v.docs[from[i]].seq }, like)
	for i, doc := range docs {
		moved[from[i]] = doc
	}
	return moved, err
}

func write(w io.Writer, records []*record.Record, sequenceOf func(i int32) uint64, like *Segment) (docs []uint32, err error) {
	defer guard(&err, trapFaults())
	all := bodiesOfRecords(records)
	b, err := newBuilder(w, all, like)
	if err != nil {
		return nil, err
	}
	if size := termBytes(records); size > maxListBytes { // the inverter counts in 32 bits
		return nil, fmt.Errorf("%w: %d bytes of text", ErrTooLarge, size)
	}
	// Each section, the terms and the bodies have a pass, since all their tables would not fit in the CPU's cache.
	order := byPlace(records)
	for i, section := range b.derived {
		if len(records) < asideDocs || runtime.GOMAXPROCS(0) == 1 {
			addAll(section, records, order)
			continue
		}
		a := setAside(section, records, order)
		defer func() { <-a.done }()
		b.derived[i] = a
	}
	terms := newInverter(records)
	lengths := make([]uint32, len(records))
	for doc, i := range order {
		warmAhead(records, order[doc+1:], func(r *record.Record) string { return r.Text })
		lengths[i] = terms.add(uint32(doc), records[i])
	}
	docs = make([]uint32, len(records))
	for doc, i := range order {
		warmAhead(records, order[doc+1:], func(r *record.Record) string { return wire.Lent(r.JSON) })
		r := records[i]
		body, f := all.at(int(i))
		b.outline.addRecord(uint32(doc), r)
		docs[i] = b.addRow(&row{f.id, r.Shape, r.Sort, r.Span, lengths[i], b.encode(body, f), sequenceOf(i)})
	}
	b.startTerms()
	terms.write(&b.terms)
	return docs, b.finish()
}

// warmAhead prefetches for the records that come next, which lie far apart: one's text, and the one after that itself.
func warmAhead(records []*record.Record, next []int32, text func(*record.Record) string) {
	if len(next) < 2 {
		return
	}
	cpu.PrefetchAt(records[next[1]])
	r := records[next[0]]
	cpu.PrefetchString(text(r)[:min(len(text(r)), 2*warmBytes)])
	cpu.PrefetchString(r.ID)
	cpu.Prefetch(r.Shape[:min(len(r.Shape), warmBytes)])
	if len(r.Tags) > 0 {
		cpu.PrefetchAt(&r.Tags[0])
	}
}

func termBytes(records []*record.Record) (size uint64) {
	for _, r := range records {
		size += uint64(len(r.Text))
		for _, tag := range r.Tags {
			size += uint64(len(tag))
		}
	}
	return size
}

func bodiesOfRecords(records []*record.Record) bodies {
	var f facts
	return bodies{len(records), func(i int) ([]byte, *facts) {
		r := records[i]
		return r.JSON, f.ofRecord(r)
	}}
}

// byPlace returns the indexes of records in the order of a segment.
func byPlace(records []*record.Record) []int32 {
	places := make([]Place, len(records))
	for i, r := range records {
		places[i] = PlaceOf(r.Shape, r.Sort)
	}
	return Arrange(places)
}
