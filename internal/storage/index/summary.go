package index

import (
	"errors"
	"fmt"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// ours turns wire.ErrMalformed into ErrInternal: a summary that passes its checksums and still cannot be read is a bug.
func ours(err error) error {
	if errors.Is(err, wire.ErrMalformed) {
		return fmt.Errorf("%w: %w", ErrInternal, err)
	}
	return err
}

// mostReread is the most docs of a segment without that section that are summarised from their records.
// A larger one matches anything until it is rebuilt.
const mostReread = 1 << 16

// Summary returns a source of summaries of the live docs. They may cover deleted ones too.
func (p Part) Summary() summary.Source { return p.Source.summary(p) }

func (s *Segment) summary(p Part) summary.Source {
	source := summary.Source{Records: s.Len(), Newest: p.Written}
	source.Parse = func(yield func(*record.Record, uint64)) (err error) {
		defer guard(&err, trapFaults())
		sequenceOf := s.sequences(p.Written)
		return s.Records(p.Deleted, func(doc uint32, r *record.Record) { yield(r, sequenceOf(doc)) })
	}
	if s.hasTerms() {
		source.Scan = func(to summary.Scanner) error { return s.scan(p, to) }
	}
	switch stored := s.Section(summary.SectionName, summary.SectionVersion); {
	case stored != nil:
		source.LoadOutline = func() (*summary.Summary, error) { return summary.ReadOutline(stored) }
	case s.has(outlineSection, outlineVersion) && !s.staleTags:
		source.LoadOutline = s.wholeOutline
	case s.Len() > mostReread:
		source.LoadOutline = func() (*summary.Summary, error) {
			return &summary.Summary{Outline: summary.Outline{Gaps: summary.Anything}}, nil
		}
	default:
		source.LoadOutline = source.OutlineByParsing
	}
	return source
}

func (s *Segment) wholeOutline() (*summary.Summary, error) {
	outlines, err := s.readOutlines()
	if err != nil {
		return nil, err
	}
	return outlines.All(), nil
}

func (v *View) summary(p Part) summary.Source {
	source := summary.Source{Newest: p.Written, Parse: func(yield func(*record.Record, uint64)) error {
		return p.Sequences(func(doc uint32, seq uint64) { yield(v.records[doc], seq) })
	}}
	source.LoadOutline = source.OutlineByParsing
	return source
}
