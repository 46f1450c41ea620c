package index

import (
	"errors"
	"fmt"
	"io"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

// summarySection holds what a segment's records could match, for the node to publish.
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

// Summary implements Source.
func (s *Segment) Summary(deleted Bitmap) summary.Source {
	stored := s.Section(summary.SectionName, summary.SectionVersion)
	if stored == nil {
		return summary.Source{Load: func() (*summary.Summary, error) {
			if s.Len() > mostReread {
				return &summary.Summary{Outline: summary.Outline{Gaps: summary.Anything}}, nil
			}
			var b summary.Builder
			err := s.Records(deleted, b.Add)
			return b.Summary(), err
		}}
	}
	name, err := summary.NameOf(stored)
	if err != nil {
		return summary.Source{Load: func() (*summary.Summary, error) { return nil, err }}
	}
	return summary.Source{
		Name:        name,
		Records:     s.Len(),
		Load:        func() (*summary.Summary, error) { return summary.Read(stored) },
		LoadOutline: func() (*summary.Summary, error) { return summary.ReadOutline(stored) },
	}
}

// Summary implements Source.
func (v *View) Summary(deleted Bitmap) summary.Source {
	return summary.Source{Load: func() (*summary.Summary, error) {
		var b summary.Builder
		err := v.liveRecords(deleted, func(r *record.Record) { b.Add(0, r) })
		return b.Summary(), err
	}}
}
