package summary

import (
	"io"
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// The name and version of a segment's summary.
const (
	SectionName    = "summary"
	SectionVersion = property.Version<<32 | PlaceVersion<<16 | WordVersion
)

// Reusable reports whether a merge may take on the summary of an input that has lost some records.
// A union never narrows, so otherwise the merge reads the records that are left.
func Reusable(docs, dropped int) bool {
	const cheap = 1024
	return dropped == 0 || docs > cheap && dropped < docs/8
}

// Builder gathers records and stored summaries, of any number, into one summary. The zero Builder is empty.
type Builder struct {
	records []*record.Record
	bulk    int        // of those
	made    []*Summary // of earlier records
	size    int        // of those that have not been reduced
	count   int        // of the records in those
	stored  []*Summary
}

// A Builder holds up to builderRecords or maxBulk, and the keys of up to builderRuns times as many, before it reduces them.
// It does so sooner if their Size passes builderSize, since one short record can have hundreds of places.
const builderRecords, builderRuns, builderSize = 1 << 14, 16, 1 << 22

// Add covers a record, which must not change afterwards.
func (b *Builder) Add(_ uint32, r *record.Record) {
	if b.records, b.bulk = append(b.records, r), b.bulk+bulkOf(r); len(b.records) < builderRecords && b.bulk < maxBulk {
		return
	}
	next := Of(b.records)
	b.bulk, b.count = 0, b.count+len(b.records)
	b.made, b.records, b.size = append(b.made, next), b.records[:0], b.size+next.Size()
	if b.count < builderRuns*builderRecords && b.size < builderSize {
		return
	}
	all := Union(b.made...)
	var run Run
	_ = all.Keys(run.Add) // none is stored, so none can fail
	all.runs, b.made, b.size = []Run{run}, []*Summary{all}, 0
	b.count = 0
}

// Merge covers all that a stored summary does.
func (b *Builder) Merge(stored *io.SectionReader) error {
	s, err := Read(stored)
	if err == nil {
		b.stored = append(b.stored, s)
	}
	return err
}

// Summary returns the summary of all that was added and merged.
func (b *Builder) Summary() *Summary {
	last := Of(b.records)
	if len(b.made)+len(b.stored) == 0 {
		return last
	}
	return Union(append(append([]*Summary{last}, b.made...), b.stored...)...)
}

// Source is one part of a store, which can be summarised.
type Source struct {
	// Name is that of its stored summary, or zero if it has none.
	Name Name
	// Records is about how many it covers, or zero if that is not known.
	Records int
	// Load returns its summary, which may be used as long as the source's snapshot is.
	Load func() (*Summary, error)
	// LoadOutline, if not nil, is a quicker Load whose result has no keys.
	LoadOutline func() (*Summary, error)

	// Newest is a sequence after which none of its records was written.
	Newest uint64
	// Scan, if not nil, reads its live records from an index.
	Scan func(Scanner) error
	// Parse yields its live records, each with its Doc.Sequence. It takes microseconds for each that is in a segment.
	Parse func(yield func(r *record.Record, seq uint64)) error
}

// UnionOf returns the union of what sources load. It holds a few at a time, since that of a full segment takes megabytes.
func UnionOf(sources []Source) (*Summary, error) {
	const atOnce = 16
	var parts []*Summary
	for _, source := range sources {
		s, err := source.Load()
		if err != nil {
			return nil, err
		}
		if parts = append(parts, s); len(parts) > atOnce {
			parts = []*Summary{Union(parts...)}
		}
	}
	return Union(parts...), nil
}

// UnionOfOutlines is a quicker UnionOf, whose result may have no keys.
func UnionOfOutlines(sources []Source) (*Summary, error) {
	sources = slices.Clone(sources)
	for i, source := range sources {
		if source.LoadOutline != nil {
			sources[i].Load = source.LoadOutline
		}
	}
	return UnionOf(sources)
}
