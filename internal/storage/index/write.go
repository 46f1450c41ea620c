package index

import (
	"io"

	"tidewater/internal/base/cpu"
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
	order, uses := byPlace(records), 0
	for _, r := range records {
		const usualWord = 6
		uses += 1 + len(r.Tags) + len(r.Text)/usualWord
	}
	b, err := newRecordBuilder(w, len(records), uses, func(i int) *record.Record { return records[i] }, like)
	if err != nil {
		return nil, err
	}
	docs = make([]uint32, len(records))
	for doc := 0; doc < len(order) && b.out.err == nil; b.addQueued() {
		for ; doc < len(order) && !b.full(); doc++ {
			warmAhead(records, order[doc:])
			b.queue(records[order[doc]], sequenceOf(order[doc]))
			docs[order[doc]] = uint32(doc)
		}
	}
	return docs, b.finishAll()
}

// warmAhead prefetches for the records that come next, which lie far apart: the parts of the first, and a later one itself.
func warmAhead(records []*record.Record, next []int32) {
	const ahead = 8
	cpu.PrefetchAt(records[next[min(ahead, len(next)-1)]])
	r := records[next[0]]
	cpu.PrefetchString(r.Text[:min(len(r.Text), 2*warmBytes)])
	cpu.Prefetch(r.JSON[:min(len(r.JSON), 2*warmBytes)])
	cpu.PrefetchString(r.ID)
	cpu.Prefetch(r.Shape[:min(len(r.Shape), warmBytes)])
}

// byPlace returns the indexes of records in the order of a segment.
func byPlace(records []*record.Record) []int32 {
	places := make([]Place, len(records))
	for i, r := range records {
		places[i] = PlaceOf(r.Shape, r.Sort)
	}
	return Arrange(places)
}
