package store

import (
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
)

// Summaries returns a source for each part. Together they cover every live record.
func (snap *Snapshot) Summaries() []summary.Source {
	if snap.err != nil {
		return []summary.Source{summary.FailedSource(snap.err)}
	}
	sources := make([]summary.Source, len(snap.parts))
	for i := range snap.parts {
		sources[i] = snap.written(i).Summary()
	}
	return append(sources, snap.shelves.Summaries(snap.Shelved())...)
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
