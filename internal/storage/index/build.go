package index

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	keys "tidewater/internal/summary/entry"
)

// ErrRepeatedID means that two records for one segment have the same id.
var ErrRepeatedID = errors.New("two records have one id")

// Build writes a segment of that many Features in one pass, and holds few of them at a time. They should be in the order
// of Arrange. Feature returns the JSON of the i'th, which need last only until the next call. It is called for a sample,
// and then for each in turn. One that record.Parse refuses is an error, and so is a repeated id.
func Build(w io.Writer, docs int, feature func(i int) []byte, like *Segment) error {
	return BuildFrom(w, docs, func() Feed { return &featureFeed{feature: feature} }, like)
}

// Feed makes the records of a segment, in memory that it uses again after each Reset.
type Feed interface {
	// Record returns the i'th, as record.Parse would.
	Record(i int) (*record.Record, error)
	Reset()
}

type featureFeed struct {
	record.Batch
	feature func(i int) []byte
}

func (f *featureFeed) Record(i int) (*record.Record, error) { return f.Parse(f.feature(i)) }

// BuildFrom is Build for records that need not be parsed. It takes one feed for the sample, and one for all records in turn.
func BuildFrom(w io.Writer, docs int, newFeed func() Feed, like *Segment) (err error) {
	defer guard(&err, trapFaults())
	parsed, sampled := newFeed(), newFeed()
	var failed error
	parse := func(from Feed, i int) *record.Record {
		r, err := from.Record(i)
		if err == nil {
			return r
		}
		if failed == nil {
			failed = fmt.Errorf("record %d: %w", i+1, err)
		}
		return new(record.Record)
	}
	sample := func(i int) *record.Record {
		sampled.Reset()
		return parse(sampled, i)
	}
	const usualUses = 32
	b, err := newRecordBuilder(w, docs, docs*usualUses, sample, like)
	if err != nil {
		return err
	}
	b.mayRepeat = func(earlier, doc uint32) {
		if id := strings.Clone(sample(int(doc)).ID); id == sample(int(earlier)).ID {
			b.out.fail(fmt.Errorf("%w: records %d and %d are both %.80q", ErrRepeatedID, earlier+1, doc+1, id))
		}
	}
	for next := 0; failed == nil && next < docs && b.out.err == nil; parsed.Reset() {
		for ; next < docs && !b.full(); next++ {
			b.queue(parse(parsed, next), 0)
		}
		b.addQueued()
	}
	if failed != nil {
		return failed
	}
	return b.finishAll()
}

// recordBuilder is a builder that is fed with parsed records, and derives all else from them.
type recordBuilder struct {
	*builder
	inverter   *inverter
	byproducts *Byproducts
	facts      facts
	textBytes  uint64

	// The records that wait to be added, their rows, and their bytes of JSON.
	queued      []*record.Record
	rows        []row
	queuedBytes int
}

// queueBytes is how many bytes of records are added together. Parsing, inverting and coding each take all of them in
// turn, since the tables of all three do not fit in the CPU's cache.
var queueBytes = 512 << 10

// newRecordBuilder starts a segment of so many docs, with about so many uses of terms. Sample returns the record of a doc,
// which need last only until the next call.
func newRecordBuilder(w io.Writer, docs, uses int, sample func(i int) *record.Record, like *Segment) (*recordBuilder, error) {
	inner, err := newBuilder(w, bodiesOfRecords(docs, sample), like)
	if err != nil {
		return nil, err
	}
	b := &recordBuilder{builder: inner, byproducts: outputOf(w).Byproducts}
	var entries *keys.Postings
	if b.byproducts != nil {
		entries, b.survey = keys.NewPostings(docs), newSurvey(docs)
	}
	b.inverter = newInverter(uses, entries)
	return b, nil
}

func bodiesOfRecords(docs int, at func(i int) *record.Record) bodies {
	var f facts
	return bodies{docs: docs, at: func(i int) ([]byte, *facts) {
		r := at(i)
		return r.JSON, f.ofRecord(r)
	}}
}

// queue takes the record of the next doc, and the sequence of its write. It must last until addQueued returns.
func (b *recordBuilder) queue(r *record.Record, seq uint64) {
	b.queued, b.queuedBytes = append(b.queued, r), b.queuedBytes+len(r.JSON)
	b.rows = append(b.rows, row{id: wire.Borrowed(r.ID), shape: r.Shape, sort: r.Sort, span: r.Span, seq: seq})
	b.textBytes += uint64(len(r.Text))
	for _, tag := range r.Tags {
		b.textBytes += uint64(len(tag))
	}
}

func (b *recordBuilder) full() bool { return b.queuedBytes >= queueBytes }

func (b *recordBuilder) addQueued() {
	if b.textBytes > maxListBytes { // the inverter counts in 32 bits
		b.out.fail(fmt.Errorf("%w: over %d bytes of text", ErrTooLarge, maxListBytes))
		return
	}
	first := b.layout.Docs
	b.inverter.add(first, b.queued, b.rows)
	b.bodies.reset()
	for i, r := range b.queued {
		b.addRecord(first+uint32(i), r, nil)
		b.bodies.add(r.JSON, b.facts.ofRecord(r))
	}
	b.bodies.flush()
	for i := range b.rows {
		b.rows[i].body = b.bodies.coded(i)
		b.addRow(&b.rows[i])
	}
	b.queued, b.rows, b.queuedBytes = b.queued[:0], b.rows[:0], 0
}

// finishAll writes the terms and all that follows them, once every record has been added.
func (b *recordBuilder) finishAll() error {
	if b.out.err != nil {
		return b.out.err
	}
	if b.startTerms(); b.byproducts != nil {
		b.terms.sketcher = b.survey.sketcher()
	}
	b.inverter.write(&b.terms)
	entries := b.inverter.entries
	b.inverter = nil
	if err := b.finish(); err != nil || b.byproducts == nil {
		return err
	}
	*b.byproducts = Byproducts{Entries: entries.Run(), Sketch: b.terms.sketcher.encode(true)}
	return nil
}
