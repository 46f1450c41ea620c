package index

import (
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

// summarySection is what release 0.3.0 has in place of the section "outline". It has the keys too.
var summarySection = Section{
	Name: summary.SectionName, Version: summary.SectionVersion, Reusable: summary.Reusable,
	Start: func(int) SectionWriter { return new(summaryWriter) },
}

type summaryWriter struct{ summary.Builder }

func (w *summaryWriter) Merge(section *io.SectionReader, _ []uint32) error {
	return ours(w.Builder.Merge(section))
}

func (w *summaryWriter) Finish(out io.Writer) error { return ours(w.Summary().Write(out)) }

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
	if !s.staleTerms {
		source.Scan = func(to summary.Scanner) error { return s.scan(p, to) }
	}
	var err error
	switch stored := s.Section(summary.SectionName, summary.SectionVersion); {
	case stored != nil:
		source.Name, err = summary.NameOf(stored)
		source.Load = func() (*summary.Summary, error) { return summary.Read(stored) }
		source.LoadOutline = func() (*summary.Summary, error) { return summary.ReadOutline(stored) }
	case s.has(outlineSection, outlineVersion) && !s.staleTerms:
		source.Name, err = s.name()
		source.Load, source.LoadOutline = func() (*summary.Summary, error) { return s.summarise(p) }, s.wholeOutline
	case s.Len() > mostReread:
		source.Load = func() (*summary.Summary, error) {
			return &summary.Summary{Outline: summary.Outline{Gaps: summary.Anything}}, nil
		}
	default:
		source.Load = byParsing(source)
	}
	if err != nil {
		source.Name, source.LoadOutline, source.Load = summary.Name{}, nil, func() (*summary.Summary, error) { return nil, err }
	}
	return source
}

// name tells the segment from others by the checksums of its pages.
func (s *Segment) name() (_ summary.Name, err error) {
	defer guard(&err, trapFaults())
	if s.heldName.Load() == nil {
		footer, err := s.layout.footer()
		if err != nil {
			return summary.Name{}, err
		}
		r, e := s.wary(), s.layout.section(spareSection)
		s.heldName.Store(new(summary.Name(xxh3.Hash128(append(footer, r.pages.read(&r.pages.brief, e.At, e.Len)...)).Bytes())))
	}
	return *s.heldName.Load(), nil
}

func (s *Segment) wholeOutline() (*summary.Summary, error) {
	outlines, err := s.readOutlines()
	if err != nil {
		return nil, err
	}
	return outlines.All(), nil
}

// summarise derives a whole summary from the rows and postings, and the stored census.
func (s *Segment) summarise(p Part) (*summary.Summary, error) {
	stored, err := s.wholeOutline()
	if err != nil {
		return nil, err
	}
	v := summary.NewInverted(s.Len())
	v.AddCensus(stored.Properties)
	if err := s.scan(p, v); err != nil {
		return nil, err
	}
	return v.Summary(), nil
}

func byParsing(source summary.Source) func() (*summary.Summary, error) {
	return func() (*summary.Summary, error) {
		var b summary.Builder
		err := source.Parse(func(r *record.Record, _ uint64) { b.Add(0, r) })
		return b.Summary(), err
	}
}

func (v *View) summary(p Part) summary.Source {
	source := summary.Source{Newest: p.Written, Parse: func(yield func(*record.Record, uint64)) error {
		return p.Sequences(func(doc uint32, seq uint64) { yield(v.records[doc], seq) })
	}}
	source.Load = byParsing(source)
	return source
}
