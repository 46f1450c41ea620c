package store

import (
	"cmp"
	"slices"
	"sync"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
)

// A record's audience depends on the archive's clock, which is the time in the last entry that has one. An entry has
// one if it writes a record with a visibility or an embargo, or is a LapseOp. So both machines agree on every audience at each
// sequence. Only public records are handed over to shelves, which therefore know nothing of readers.

// LapseOp returns an op that only sets the archive's clock. It is written alone.
func LapseOp() Op { return Op{Kind: Entry, own: &ownEntry{kind: kindWrite, beside: true}} }

// Restricts reports whether an op needs a release that enforces visibility, or knows of batches, at each of the archive's machines.
func (op Op) Restricts() bool {
	return op.Record != nil && property.AccessOf(op.Record) != (property.Access{}) || op.own != nil && (op.own.kind == kindWrite || op.own.kind == kindBatch)
}

// Wall returns the time of day, or zero if the store has no clock.
func (s *Store) Wall() record.Time {
	if s.cfg.Clock == nil {
		return 0
	}
	return max(record.Time(s.cfg.Clock().Wall), 0)
}

// nextClockLocked returns the archive's clock for the next entry that has one.
func (s *Store) nextClockLocked() record.Time {
	if s.cfg.NextClock == nil {
		return s.Wall()
	}
	return max(s.cfg.NextClock(cmp.Or(s.ahead.clock, s.current.Load().clock)), 1)
}

// readers is what a snapshot that has restricted docs knows of them.
type readers struct {
	next  property.Embargoes
	views [property.Own]struct {
		sync.Once
		View
	}
}

// readersOf returns nil if a draft that has its lineup has no restricted doc.
func readersOf(snap *Snapshot) *readers {
	if !snap.lineup.restricts && !slices.ContainsFunc(snap.parts[snap.firstBuffer():], func(p index.Part) bool { return p.Source.Restricts() }) {
		return nil
	}
	r := new(readers)
	for _, part := range snap.parts {
		r.next = r.next.With(part.Embargoes(snap.clock))
	}
	return r
}

// View is the records of a snapshot that one reader may see. It is valid while the snapshot is.
type View struct {
	snap  *Snapshot
	parts []index.Part
	err   error
}

// For returns what a reader may see. The snapshot's own methods show every record.
func (snap *Snapshot) For(reader property.Audience) View {
	if snap.readers == nil || reader == property.Own {
		return View{snap, snap.parts, snap.err}
	}
	v := &snap.readers.views[reader]
	v.Do(func() {
		v.View = View{snap: snap, parts: make([]index.Part, len(snap.parts))}
		for i, part := range snap.parts {
			seen, err := part.For(reader, snap.clock)
			v.parts[i], v.err = seen, cmp.Or(v.err, err)
		}
	})
	return v.View
}

// Records returns the number of live records.
func (v View) Records() int64 { return liveIn(v.parts) + v.snap.Shelved().Records }

// SearchHead is Search without the shelves, which have no hidden record.
func (snap *Snapshot) SearchHead(r *Result, q *query.Query, p query.Page, f Fetch) error {
	if snap.err != nil {
		return snap.err
	}
	return r.Search(snap.parts, snap.archive, q, p, f, nil)
}

// HiddenRecords returns how many live records have each audience but Public.
func (snap *Snapshot) HiddenRecords() (members, own int64) {
	if !snap.Restricts() {
		return 0, 0
	}
	seen := snap.For(property.Members).Records()
	return seen - snap.For(property.Public).Records(), snap.Records() - seen
}

// Restricts reports whether any record may have an embargo, or a visibility other than public. Those on shelves do not count.
func (snap *Snapshot) Restricts() bool { return snap.readers != nil }

// Clock returns the archive's clock, or zero if no entry has set it.
func (snap *Snapshot) Clock() record.Time { return snap.clock }

// Embargoes returns the first after the clock. Their records may have been deleted.
func (snap *Snapshot) Embargoes() (next property.Embargoes) {
	if snap.readers != nil {
		next = snap.readers.next
	}
	return next
}

// Clock returns that of the current snapshot.
func (s *Store) Clock() record.Time { return s.current.Load().clock }

// Embargoes returns those of the current snapshot.
func (s *Store) Embargoes() property.Embargoes { return s.current.Load().Embargoes() }

// HiddenOutline returns a summary of the records whose audience is Members, or of those whose audience is Own.
func (snap *Snapshot) HiddenOutline(a property.Audience) (*summary.Summary, error) {
	var sources []summary.Source
	for i, part := range snap.parts {
		if part.Source.Restricts() {
			sources = append(sources, summary.Source{LoadOutline: func() (*summary.Summary, error) { return snap.outlineOf(i, a) }})
		}
	}
	return summary.UnionOfOutlines(sources)
}

// Lapsed returns sources of the records that a reader may see, and that had an embargo until some time or later. Their Records are
// exact, but for that of records which have since been shelved.
// They give no sequences, since a summary of all writes up to a record's own may still lack it.
func (snap *Snapshot) Lapsed(from record.Time, reader property.Audience) (sources []summary.Source) {
	v := snap.For(reader)
	for _, part := range v.parts {
		if !part.Source.Restricts() || from > snap.clock {
			continue
		}
		if lapsed, err := part.Lapsed(max(from-1, 0), snap.clock); err != nil {
			sources = append(sources, summary.Source{Parse: func(func(*record.Record, uint64)) error { return err }})
		} else if live(lapsed) > 0 {
			sources = append(sources, summary.Source{Records: live(lapsed), Parse: func(yield func(*record.Record, uint64)) error {
				return lapsed.Summary().Parse(func(r *record.Record, _ uint64) { yield(r, 0) })
			}})
		}
	}
	return append(sources, snap.shelves.Lapsed(snap.Shelved(), from)...)
}
