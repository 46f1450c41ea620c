package store

import (
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/summary"
)

// Summaries returns a source for each part. Together they cover every live record that is public, and no hidden one.
func (snap *Snapshot) Summaries() []summary.Source {
	public := snap.For(property.Public)
	if public.err != nil {
		return []summary.Source{summary.FailedSource(public.err)}
	}
	sources := make([]summary.Source, len(snap.parts))
	for i, part := range public.parts {
		part.Written = snap.written(i).Written
		sources[i] = withOfferedEntries(part.Summary(), snap.origins[i].segment, part)
		sources[i].LoadOutline = func() (*summary.Summary, error) { return snap.outlineOf(i, property.Public) }
	}
	return append(sources, snap.shelves.Summaries(snap.Shelved())...)
}

// CensusOutdated reports whether a census of Summaries, here or on the shelves, awaits its rebuild after an upgrade.
func (snap *Snapshot) CensusOutdated() bool {
	if t := snap.Shelved(); len(t.Segments) > 0 && !shelf.Current(t.Outline) {
		return true
	}
	return slices.ContainsFunc(snap.parts, func(part index.Part) bool {
		seg, ok := part.Source.(*index.Segment)
		return ok && seg.CensusOutdated()
	})
}

// Purged is Removed, less the deleted records that segments still hold.
func (snap *Snapshot) Purged() uint64 {
	held := uint64(snap.Shelved().Dead)
	for _, part := range snap.parts {
		if _, ok := part.Source.(*index.Segment); ok {
			held += uint64(part.Deleted.Len())
		}
	}
	return snap.removed - min(held, snap.removed)
}

// Purges counts the purges that have ended since the store was opened.
func (snap *Snapshot) Purges() int { return snap.purges }

// written returns a part with the sequence that none of its docs is later than.
func (snap *Snapshot) written(part int) index.Part {
	p := snap.parts[part]
	if p.Written = snap.seq; snap.origins[part].segment != nil {
		p.Written = snap.origins[part].newest
	}
	return p
}
