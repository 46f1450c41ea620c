package shelf

import (
	"errors"

	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

// OutlineSource returns a source that has only an encoded outline.
func OutlineSource(outline []byte) summary.Source {
	return summary.Source{LoadOutline: func() (*summary.Summary, error) { return DecodeOutline(outline) }}
}

// Summaries returns a source for each segment of a table. Only their keys need a shelf: the first has the outline of them all.
func (c *Client) Summaries(t *layout.Table) []summary.Source {
	sources := make([]summary.Source, len(t.Segments))
	for i, seg := range t.Segments {
		source := summary.Source{Records: seg.Bounds.Docs, Newest: seg.Newest}
		if source.LoadOutline = OutlineSource(t.Outline).LoadOutline; i > 0 {
			source.LoadOutline = func() (*summary.Summary, error) { return summary.OutlineOf(nil), nil }
		}
		source.Entries = func(_ uint64, emit func(terms.Run) error) error {
			var joined []byte
			return c.entries(t, seg, func() { joined = nil }, func(piece []byte) error {
				if joined = append(joined, piece[1:]...); piece[0] == 0 {
					return nil
				}
				run, err := terms.CheckRun(joined)
				if joined = nil; err != nil {
					return err
				}
				return emit(run)
			})
		}
		sources[i] = source
	}
	return sources
}

// entries yields the runs of a segment's entries from the first of its shelves that gives them all, in pieces. The first
// byte of a piece says whether it ends a run. It asks only one that is known to be up.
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
