package shelf

import (
	"bytes"
	"errors"
	"io"

	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
)

// OutlineSource returns a source that has only an encoded outline, and so matches any word.
func OutlineSource(outline []byte) summary.Source {
	load := func() (*summary.Summary, error) { return DecodeOutline(outline) }
	return summary.Source{Load: load, LoadOutline: load}
}

// Summaries returns a source for each segment of a table. Only their keys need a shelf: the first has the outline of them all.
func (c *Client) Summaries(t *layout.Table) []summary.Source {
	sources := make([]summary.Source, len(t.Segments))
	for i, seg := range t.Segments {
		source := summary.Source{Name: summary.Name(seg.Digest[:]), Records: seg.Bounds.Docs, Newest: seg.Newest}
		if source.LoadOutline = OutlineSource(t.Outline).LoadOutline; i > 0 {
			source.LoadOutline = func() (*summary.Summary, error) { return summary.OutlineOf(nil), nil }
		}
		source.Load = func() (*summary.Summary, error) {
			var stored []byte
			if err := c.entries(t, seg, func() { stored = nil }, func(run []byte) error { stored = append(stored, run...); return nil }); err != nil {
				return nil, err
			}
			return summary.Read(io.NewSectionReader(bytes.NewReader(stored), 0, int64(len(stored))))
		}
		sources[i] = source
	}
	return sources
}

// entries yields the runs of a segment's entries from the first of its shelves that gives them all. It asks only one that is known to be up.
func (c *Client) entries(t *layout.Table, seg layout.Segment, restart func(), emit func([]byte) error) error {
	failures := ErrUnavailable
	for _, at := range seg.Copies {
		from := &t.Shelves[at]
		p, req := c.peer(from.Key), &Request{Op: OpEntries, Transfer: c.transfers.Add(1), Digest: seg.Digest}
		for restart(); p.surveyed.Load(); req.At++ {
			run, err := Do(c.host, from, req, func() bool { return !p.surveyed.Load() })
			if err != nil {
				abandon(c.host, from, req.Transfer)
				failures = errors.Join(failures, err)
				break
			}
			if len(run) == 0 {
				return nil
			}
			if err := emit(run); err != nil {
				abandon(c.host, from, req.Transfer)
				return err
			}
		}
	}
	return failures
}
