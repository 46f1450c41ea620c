package summary

import (
	"bytes"
	"errors"
	"io"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
)

// ErrNotYet puts off a job that reads a source, which will be ready later.
var ErrNotYet = errors.New("a part of the store cannot be summarised yet")

// Source is one part of a store, which can be summarised.
type Source struct {
	// Records is no fewer than it has, or zero if that is not known.
	Records int
	// Newest is a sequence after which none of its records was written, or zero if that is not known.
	Newest uint64
	// LoadOutline returns a summary that covers its live records.
	LoadOutline func() (*Summary, error)

	// Makers is nil unless the part is on other machines, which can make its tiers themselves. Each call gives new ones.
	Makers func() Makers

	// Runs uses the first of these that is not nil.

	// Fetch is StagedRuns itself, for a part that is on other machines.
	Fetch func(after uint64, stage Stage, emit func(entry.Run) error) error
	// Entries is Runs itself.
	Entries func(after uint64, emit func(entry.Run) error) error
	// Scan reads its live records from an index.
	Scan func(Scanner) error
	// Parse yields its live records, each with its Doc.Sequence. It takes microseconds for each that is in a segment.
	Parse func(yield func(r *record.Record, seq uint64)) error
}

// FailedSource returns one that gives an error, whatever it is asked.
func FailedSource(err error) Source {
	return Source{LoadOutline: func() (*Summary, error) { return nil, err }, Entries: func(uint64, func(entry.Run) error) error { return err }}
}

// After reports whether the source may have records that were written after a sequence.
func (s *Source) After(seq uint64) bool { return isAfter(s.Newest, seq) }

func isAfter(written, seq uint64) bool { return written == 0 || written > seq }

// Runs emits runs with the entries of at least those live records that were written after a sequence. Each has whole
// records, is on the heap, and may be kept.
func (s *Source) Runs(after uint64, emit func(entry.Run) error) error {
	return s.StagedRuns(after, OnHeap, func(entry.Run) {}, emit)
}

// Stage returns the run that fill writes, and chooses where it is kept. Several goroutines may call it at once.
type Stage func(fill func(io.Writer) error) (entry.Run, error)

// OnHeap is a Stage.
func OnHeap(fill func(io.Writer) error) (entry.Run, error) {
	var run bytes.Buffer
	if err := fill(&run); err != nil {
		return nil, err
	}
	return entry.CheckRun(run.Bytes())
}

// StagedRuns is Runs, but a large run is kept by stage. Release is given those of its runs that are not emitted.
func (s *Source) StagedRuns(after uint64, stage Stage, release func(entry.Run), emit func(entry.Run) error) error {
	switch {
	case !s.After(after):
		return nil
	case s.Fetch != nil:
		return s.Fetch(after, stage, emit)
	case s.Entries != nil:
		return s.Entries(after, emit)
	case s.Scan != nil:
		sc := &scanner{after: after, stage: stage, numbers: make([]uint32, s.Records)}
		run, err := sc.runOf(s)
		for _, part := range sc.parts {
			release(part)
		}
		if err != nil {
			return err
		}
		return emit(run)
	case s.Parse == nil:
		return errors.New("a part of the store cannot be read for its words")
	}
	const builderBytes = 32 << 20
	var b entry.Builder
	var failed error
	err := s.Parse(func(r *record.Record, seq uint64) {
		if failed != nil || !isAfter(seq, after) {
			return
		}
		if b.Add(r); b.Size() > builderBytes {
			failed = emit(b.Run())
		}
	})
	if err = errors.Join(err, failed); err != nil || b.Records() == 0 {
		return err
	}
	return emit(b.Run())
}

// OutlineByParsing is a LoadOutline for a source that has none stored.
func (s *Source) OutlineByParsing() (*Summary, error) {
	const mostRecords = 1 << 14
	all, bulk := new(Summary), 0
	var batch []*record.Record
	err := s.Parse(func(r *record.Record, _ uint64) {
		if batch, bulk = append(batch, r), bulk+bulkOf(r); len(batch) == mostRecords || bulk >= maxBulk {
			all, batch, bulk = Union(all, OutlineOf(batch)), batch[:0], 0
		}
	})
	return Union(all, OutlineOf(batch)), err
}

// UnionOfOutlines returns the union of what sources load. It holds a few at a time.
func UnionOfOutlines(sources []Source) (*Summary, error) {
	const atOnce = 16
	var parts []*Summary
	for _, source := range sources {
		s, err := source.LoadOutline()
		if err != nil {
			return nil, err
		}
		if parts = append(parts, s); len(parts) > atOnce {
			parts = []*Summary{Union(parts...)}
		}
	}
	return Union(parts...), nil
}

// scanner makes a run of the docs that were written after a sequence.
type scanner struct {
	after    uint64
	postings entry.Postings
	numbers  []uint32 // that postings gives each doc
	shifted  bool     // some doc's number is not its own
	list     []uint32
	row      record.Record

	stage Stage
	parts []entry.Run
	err   error // of stage
}

// partTerms is the most terms that a scanner holds, at about 250 bytes each. A segment can have tens of millions.
var partTerms = 1 << 19

func (s *scanner) runOf(source *Source) (entry.Run, error) {
	if err := source.Scan(s); err != nil || s.err != nil {
		return nil, errors.Join(err, s.err)
	}
	last := s.postings.Run()
	if s.parts == nil {
		return last, nil
	}
	return s.stage(func(w io.Writer) error { return entry.Merge(w, append(s.parts, last)...) })
}

func (s *scanner) stagePart() {
	part, err := s.stage(func(w io.Writer) error {
		_, err := w.Write(s.postings.Part())
		return err
	})
	if s.err = err; err == nil {
		s.parts = append(s.parts, part)
	}
}

func (s *scanner) Doc(d *Doc) bool {
	if !isAfter(d.Sequence, s.after) {
		return false
	}
	s.row.ID, s.row.Shape, s.row.Sort, s.row.Span = d.ID, d.Shape, d.Sort, d.Span
	s.numbers[d.Number] = s.postings.AddRecord(&s.row, d.Words)
	s.shifted = s.numbers[d.Number] != d.Number
	return true
}

func (s *scanner) Term(term string, isWord bool, docs []uint32, neighbours entry.Neighbours) {
	if s.err == nil && s.postings.Terms() >= partTerms {
		s.stagePart()
	}
	if s.err != nil {
		return
	}
	if s.shifted {
		s.list = s.list[:0]
		for _, doc := range docs {
			s.list = append(s.list, s.numbers[doc])
		}
		docs = s.list
	}
	s.postings.AddTerm(term, isWord, docs, neighbours)
}

// Scanner is given what an index holds of its records, which spares parsing them: first every live doc in ascending
// order, and then every term in the order of its bytes. All arguments are valid only during the call.
type Scanner interface {
	// Doc reports whether the doc is wanted. One that is not is left out of every term's docs and neighbours.
	Doc(d *Doc) (wanted bool)
	// Term takes a word or a tag with its wanted docs, which ascend. A term that has none is passed over.
	Term(term string, isWord bool, docs []uint32, neighbours entry.Neighbours)
}

// Doc is a record as an index has it, but for its terms.
type Doc struct {
	Number   uint32 // below its source's Records
	ID       string
	Shape    geo.Shape
	Sort     record.Time
	Span     record.Span
	Words    int
	Sequence uint64 // of the write that made it, or of a later one if that is no longer known
	Access   property.Access
}
