package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/entry"
	"tidewater/internal/summary"
)

// The log as the register uses it. Propose and Add put entries in memory, where they are pending. Sync makes them durable,
// and Show applies them. Until then they can be dropped.

// Mark returns the last mark that was added, with Shown as it is now.
func (s *Store) Mark() entry.Mark {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return s.tail.mark
}

// Last returns the sequence of the last entry, which may be pending.
func (s *Store) Last() uint64 {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return s.tail.last()
}

// Add drops the pending entries after keep, makes others pending, and takes the fields of mark that are not zero, but for Shown.
// It does all of that or, with an error, none. One Sync makes all of it durable.
func (s *Store) Add(keep uint64, entries []entry.Entry, mark entry.Mark) (err error) {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	added := make([]*decoded, len(entries))
	for i, e := range entries {
		if added[i], err = decode(logged{Entry: e}); err != nil {
			return err
		}
	}
	s.turn.lock()
	defer s.turn.unlock()
	if keep = min(keep, s.tail.last()); keep < s.Seq() {
		return fmt.Errorf("entry %d is shown, and cannot be dropped", keep+1)
	}
	for i, e := range entries {
		if e.Seq != keep+1+uint64(i) {
			return fmt.Errorf("entry %d was added after entry %d", e.Seq, keep+uint64(i))
		}
	}
	dropped := s.tail.pending[keep-s.Seq():]
	if err := s.stage.claimFiles(added, dropped); err != nil {
		return err
	}
	if len(dropped) > 0 {
		s.wal.addDropLocked(keep + 1)
	}
	s.coverLocked(added)
	s.replaceLocked(keep+1, added...)
	s.tail.mu.Lock()
	if mark.Shown = 0; mark.Note != nil && !bytes.Equal(mark.Note, s.tail.mark.Note) {
		s.wal.addNoteLocked()
	}
	s.tail.mark = overlay(s.tail.mark, mark)
	s.tail.mu.Unlock()
	s.wal.settleLocked()
	return nil
}

// Cover has widen told of the records of each entry that is pending now, or that Add is given later. For a staged write
// it is given their outlines. It is called with the turn, and so is done, once the entry is shown or dropped.
func (s *Store) Cover(widen func(records []*record.Record, staged *summary.Outlines) (done func())) {
	s.turn.lock()
	defer s.turn.unlock()
	s.widen = widen
	s.coverLocked(s.tail.pending)
}

func (s *Store) coverLocked(entries []*decoded) {
	for _, e := range entries {
		switch {
		case s.widen == nil:
		case e.seg != nil:
			e.covered = s.widen(nil, stagedOutlines(e))
		case adopted(e.Entry) != nil:
			e.covered = s.widen(nil, summary.PublicOnly(summary.OrAnything(adopted(e.Entry).LoadOutline())))
		case e.adds():
			records := make([]*record.Record, 0, len(e.changes))
			for _, c := range e.changes {
				if c.record != nil {
					records = append(records, c.record)
				}
			}
			e.covered = s.widen(records, nil)
		}
	}
}

func stagedOutlines(e *decoded) *summary.Outlines {
	part := e.parts()[0]
	o := &summary.Outlines{Embargoes: part.Embargoes(e.clock)}
	for a := range property.Audiences {
		o.Of[a] = summary.OrAnything(part.OutlineOf(a, e.clock))
	}
	return o
}

func (e *decoded) uncover() {
	if e.covered != nil {
		e.covered()
	}
}

// overlay returns the mark that holds after a later one, in which zero stands for no change.
func overlay(m, later entry.Mark) entry.Mark {
	if later.Note != nil {
		m.Note = later.Note
	}
	m.Epoch, m.Floor, m.Shown = cmp.Or(later.Epoch, m.Epoch), max(m.Floor, later.Floor), max(m.Shown, later.Shown)
	return m
}

// addLocked makes an entry the last pending one, and part of the next frame.
func (s *Store) addLocked(e *decoded) { s.replaceLocked(e.Seq, e) }

// replaceLocked puts entries in the place of the pending ones from a sequence on, and in the next frame.
func (s *Store) replaceLocked(from uint64, entries ...*decoded) {
	t := s.tail
	kept := t.pending
	if stay := from - t.mark.Shown - 1; stay < uint64(len(kept)) {
		for _, e := range kept[stay:] {
			e.uncover()
			if e.seg != nil && !slices.ContainsFunc(entries, func(added *decoded) bool { return added.seg == e.seg }) {
				s.stage.giveBack(e)
			}
		}
		kept, s.ahead = slices.Clone(kept[:stay]), ahead{}
		for _, e := range kept {
			s.ahead.add(e)
		}
	}
	for _, e := range entries {
		s.ahead.add(e)
		s.wal.addEntryLocked(&e.logged)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pending = append(kept, entries...)
	t.synced, t.syncing = min(t.synced, from-1), min(t.syncing, from-1)
	t.waiting.Store(len(t.pending) > 0)
}

// entryOverhead is about the most that a frame has for an entry beside its body.
const entryOverhead = 80

// Sync makes durable, as one frame, all that was proposed, added or shown before the call. It may draw on the disk's reserve, since
// others may have those entries already. After an error they are still pending, and it may be called again.
func (s *Store) Sync() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	if err := s.saver.migrate(); err != nil {
		return err
	}
	return s.wal.sync()
}
