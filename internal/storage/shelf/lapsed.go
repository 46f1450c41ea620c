package shelf

import (
	"math"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

// Lapsed returns a source that covers the records of a table which had an embargo until some time or later, or none if
// there are no such records. It covers others too, and cannot be parsed.
func (c *Client) Lapsed(t *layout.Table, from record.Time) []summary.Source {
	source, before := OutlineSource(t.Outline), uint64(math.MaxUint64)
	for _, seg := range t.Segments {
		if seg.Bounds.LastEmbargo >= max(from, 1) {
			source.Records, before = source.Records+seg.Bounds.Docs, min(before, max(seg.Newest, 1)-1)
		}
	}
	if source.Records == 0 {
		return nil
	}
	source.Fetch = func(_ uint64, stage summary.Stage, emit func(terms.Run) error) error {
		return c.readEntries(t, before, stage, emit)
	}
	return []summary.Source{source}
}
