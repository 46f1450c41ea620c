package index

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/radix"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/transport/wire"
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

// inverter builds postings: it takes each doc's terms in turn, and then writes each term's docs.
type inverter struct {
	terms       lexicon
	occurrences []occurrence // in order of doc and position
	keys        []Key        // of one doc
}

type occurrence struct{ term, doc, position uint32 }

func newInverter(records []*record.Record) *inverter {
	size := 0
	for _, r := range records {
		size += strings.Count(r.Text, " ") + strings.Count(r.Text, "\n") + 1 + len(r.Tags)
	}
	v := &inverter{occurrences: make([]occurrence, 0, size)}
	v.terms.reserve(size / 4)
	v.terms.ends, v.terms.arena = make([]uint32, 0, size/3), make([]byte, 0, 3*size)
	return v
}

// add takes the next doc and returns its length in words.
func (v *inverter) add(doc uint32, r *record.Record) (length uint32) {
	v.keys = appendTermKeys(v.keys[:0], r)
	v.terms.warm(v.keys)
	note := func(term Key, position uint32) {
		v.occurrences = append(v.occurrences, occurrence{v.terms.intern(term), doc, position})
	}
	for _, tag := range v.keys[:len(r.Tags)] {
		note(tag, 0)
	}
	var position uint32
	end := -1
	for _, word := range v.keys[len(r.Tags):] {
		switch {
		case end < 0 || words.Shares(r.Text[end]):
		case r.Text[end] == '\n':
			position += 2 // one is skipped, so that no phrase spans two fields
		default:
			position++
		}
		note(word, position)
		length, end = length+1, end+1+len(word.text)
	}
	return length
}

// appendTermKeys appends a record's tags, and then its words.
func appendTermKeys(keys []Key, r *record.Record) []Key {
	for _, tag := range r.Tags {
		keys = append(keys, NewKey(tag))
	}
	for word := range r.Words() {
		keys = append(keys, NewKey(word))
	}
	return keys
}

func (v *inverter) write(b *dictionary) {
	// A counting sort by term keeps each term's occurrences in order.
	starts := make([]uint32, v.terms.len()+1)
	for _, o := range v.occurrences {
		starts[o.term]++
	}
	for t := 1; t < len(starts); t++ {
		starts[t] += starts[t-1]
	}
	type use struct{ doc, position uint32 }
	sorted := make([]use, len(v.occurrences))
	for _, o := range slices.Backward(v.occurrences) {
		starts[o.term]--
		sorted[starts[o.term]] = use{o.doc, o.position}
	}

	var positions []uint32
	var coded []byte
	for _, t := range v.termOrder() {
		term, run := v.terms.text(t), sorted[starts[t]:starts[t+1]]
		for i, o := range run {
			if !isTag(term) {
				positions = append(positions, o.position)
			}
			if i+1 == len(run) || run[i+1].doc != o.doc {
				coded, positions = appendPositions(coded[:0], positions), positions[:0]
				b.addPosting(o.doc, coded)
			}
		}
		b.endTerm(term)
	}
}

func (v *inverter) termOrder() []uint32 {
	order := make([]uint32, v.terms.len())
	for t := range order {
		order[t] = uint32(t)
	}
	radix.Sort(order,
		func(t uint32) uint64 { return sortKey(v.terms.text(t)) },
		func(a, b uint32) int { return bytes.Compare(v.terms.text(a), v.terms.text(b)) })
	return order
}
