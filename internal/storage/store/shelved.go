package store

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/property"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
)

// An archive that is too large for one machine keeps its older records on shelves. A snapshot then has a layout.Table
// beside its own parts, and each live id is in one or the other. Entries of kindShelving change the table. A write
// names the shelved docs that it kills, so neither a replay nor the other machine needs a shelf.

const kindShelving entry.Kind = 7

func init() { effects[kindShelving] = (*Store).showShelving }

// ErrMovedOn means that the archive has changed in a way that undoes some work on its shelves.
var ErrMovedOn = errors.New("the archive has changed meanwhile")

// Shelved returns the part of the archive that is on shelves.
func (snap *Snapshot) Shelved() *layout.Table { return cmp.Or(snap.shelved, layout.None) }

// Shelved returns that of the current snapshot.
func (s *Store) Shelved() *layout.Table { return s.current.Load().Shelved() }

// Shelves returns the client by which snapshots read them.
func (s *Store) Shelves() *shelf.Client { return s.shelves }

// OwnRecords returns how many live records are not on shelves.
func (s *Store) OwnRecords() int64 { return s.current.Load().ownRecords() }

// MayLeave returns how many of those are public, and so may be handed over.
func (s *Store) MayLeave() int64 {
	snap := s.Snapshot()
	defer snap.Release()
	var records int64
	clock := s.leavingClock(snap)
	for _, part := range snap.parts {
		if part, err := part.For(property.Public, clock); err == nil {
			records += int64(live(part))
		}
	}
	return records
}

// ShelvingOp returns an EntryOp for one step, whose change decide makes. Its snapshot may lack pending writes if the step LeavesRecords.
func ShelvingOp(step layout.Step, decide func(*Snapshot) (*layout.Change, error)) Op {
	op := EntryOp(kindShelving, func(snap *Snapshot) ([]byte, error) {
		c, err := decide(snap)
		if err != nil {
			return nil, err
		}
		c.Step = step
		_, err = snap.Shelved().Apply(c, snap.seq+1) // an entry that cannot be shown would stop the archive
		return c.Append(nil), err
	})
	op.own.beside = step.LeavesRecords()
	return op
}

// stepOf returns zero for an entry of another kind.
func stepOf(e entry.Entry) layout.Step {
	if e.Kind != kindShelving {
		return 0
	}
	return layout.StepOf(e.Body)
}

func parseShelving(e entry.Entry) (*layout.Change, error) {
	c, err := layout.ParseChange(e.Body)
	return c, unreadable(fmt.Sprint("entry ", e.Seq), err)
}

func (s *Store) showShelving(next *Snapshot, e entry.Entry) error {
	c, err := parseShelving(e)
	if err != nil {
		return err
	}
	catalogued := e.Seq <= s.catalogued
	if !catalogued {
		table, err := next.Shelved().Apply(c, e.Seq)
		if err != nil {
			return s.misfit(e.Seq, err)
		}
		next.shelved = table
	}
	switch c.Step {
	case layout.Fence:
		s.current.freezeBuffer(next)
	case layout.HandOver:
		left, err := next.handOver(c.Fence, c.Until, c.Clock, func(left int64) bool { return catalogued || s.gaps || left == c.Records() })
		if errors.Is(err, layout.ErrMisfit) {
			return s.misfit(e.Seq, fmt.Errorf("%d records are handed over, and this machine has %d of them", c.Records(), left))
		}
		return err
	case layout.Lose:
		next.noteLoss()
	case layout.Forget: // files go now, so damage to the log must not bring back a table that names them
		s.folder.unsaved.Store(true)
	case layout.EndPurge:
		next.purges++
	case layout.Outline:
		if next.purges++; c.Fence >= next.shelvesExpose {
			next.shelvesExpose = 0
		}
		if c.Fence != 0 {
			next.hidings++
		}
	default:
	}
	return nil
}

// misfit returns the error of an entry that cannot follow those before it. A salvage passes over such an entry.
func (s *Store) misfit(seq uint64, cause error) error {
	if s.gaps {
		return nil
	}
	return fmt.Errorf("entry %d: %w: %w", seq, vfs.ErrCorrupt, cause)
}

// killShelved deletes from a draft the shelved docs that some writes kill.
func (s *Store) killShelved(next *Snapshot, entries ...*decoded) error {
	var docs []layout.Doc
	for _, e := range entries {
		for _, doc := range e.shelved {
			if _, known := next.Shelved().Find(doc.Segment); e.Seq > s.catalogued && (known || !s.gaps) {
				docs = append(docs, doc)
			}
		}
	}
	if docs == nil {
		return nil
	}
	table, err := next.Shelved().Without(docs)
	if err != nil {
		return s.misfit(entries[0].Seq, err)
	}
	next.shelved, next.removed = table, next.removed+uint64(len(docs))
	return nil
}

// adopted returns the outline of the records that an entry brings from shelves, or nil if it brings none.
func adopted(e entry.Entry) *summary.Source {
	if e.Kind != kindShelving {
		return nil
	}
	if c, err := parseShelving(e); err == nil && c.Step == layout.Adopt {
		return new(shelf.OutlineSource(c.Outline))
	}
	return nil
}
