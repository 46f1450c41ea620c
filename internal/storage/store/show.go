package store

import (
	"cmp"

	"tidewater/internal/model/record"
)

// Show applies the pending entries up to a sequence, as far as they are synced. After an error the rest are still pending.
func (s *Store) Show(seq uint64) error {
	if seq <= s.Seq() {
		return nil
	}
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	defer s.wakeIfDue()
	s.turn.lock()
	defer s.turn.unlock()
	return s.showLocked(seq)
}

func (s *Store) showLocked(seq uint64) (err error) {
	defer s.wal.settleLocked()
	for seq = min(seq, s.tail.synced); s.Seq() < seq; {
		due := s.tail.pending[:seq-s.Seq()]
		n := 1
		switch e := due[0]; {
		case e.seg != nil:
			err = s.showStagedLocked(e)
		case effects[e.Kind] != nil:
			next := s.current.draft()
			s.passLocked(next, e)
			if err = effects[e.Kind](s, next, e.Entry); err == nil {
				s.current.publish(next)
			}
		default:
			n = s.fitInBufferLocked(due)
			err = s.showChangesLocked(due[:n])
		}
		if err != nil {
			return err
		}
		for _, e := range due[:n] {
			s.ahead.remove(e)
			e.uncover()
		}
		s.tail.noteShown(n)
		s.stage.leave(due[n-1])
	}
	return nil
}

// passLocked moves a draft on to the next entry, and remembers what that takes from readers.
func (s *Store) passLocked(next *Snapshot, e *decoded) {
	next.past.note(e, s.cfg.Forwarded)
	s.noteRehiddenLocked(next, e)
	next.pass(e)
}

// fitInBufferLocked returns how many of some entries are to be shown in one step. A buffer becomes one segment, so
// it begins another if the first entry would not fit in that.
func (s *Store) fitInBufferLocked(due []*decoded) (n int) {
	held := s.current.Load().openBuffer().Len()
	if held > 0 && held+len(due[0].changes) > s.limits.segment {
		s.current.freezeBufferLocked()
		held = 0
	}
	clock := s.current.Load().clock
	for _, e := range due {
		if held += len(e.changes); n > 0 && (e.seg != nil || effects[e.Kind] != nil || held > s.limits.segment || e.setsBack(clock)) {
			break
		}
		clock = cmp.Or(e.clock, clock)
		n++
	}
	return n
}

// showChangesLocked publishes entries as one snapshot. It cannot fail if their ids have been moved to the current one.
// A record that an entry kills may be gone already, since a catalogue's deletions can be ahead of its segments.
func (s *Store) showChangesLocked(entries []*decoded) error {
	base := s.current.Load()
	var touched map[string]place // where each id that the entries kill now is, if they have changed it
	for _, e := range entries {
		if err := e.ids.moveTo(base); err != nil {
			return err
		}
		if len(e.ids.keys) > 0 && touched == nil && len(entries)+len(e.changes) > 2 {
			touched = map[string]place{}
		}
	}
	var added bool
	var killed []place
	var narrowed []replacement
	next, buffer := s.current.revision(), len(base.parts)-1
	if err := s.killShelved(next, entries...); err != nil {
		return err
	}
	for _, e := range entries {
		found := e.ids.places
		s.current.buffer.Begin(e.Seq)
		for _, c := range e.changes {
			var old place
			if e.kills(c) {
				var changed bool
				if old, changed = touched[c.id]; !changed {
					old = found[0]
				}
				killed, found = append(killed, old), found[1:]
			}
			if c.record != nil && c.record.HasAccess {
				narrowed = append(narrowed, replacement{old, c.record, len(e.shelved) > 0})
			}
			s.lately.note(next, c)
			var now place
			if c.record != nil {
				now, added = place{buffer, s.current.buffer.Add(c.record), true}, true
			}
			if touched != nil {
				touched[c.id] = now
			}
		}
		s.passLocked(next, e)
	}
	if added {
		next.parts[buffer].Source = s.current.buffer.View()
	}
	if len(killed) > 0 {
		next.remove(byPart(killed))
	}
	for part := range next.hiddenByWrites(base.parts, narrowed) {
		next.noteHidden(part)
	}
	s.current.publish(next)
	return nil
}

// replacement is a record, and the place of the one that had its id.
type replacement struct {
	old place
	by  *record.Record
	// onShelves says that its entry kills shelved docs.
	onShelves bool
}

func (s *Store) showStagedLocked(e *decoded) error {
	if err := e.ids.moveTo(s.current.Load()); err != nil {
		return err
	}
	s.policy.noteBulk(e.seg)
	next := s.current.draft()
	if err := s.killShelved(next, e); err != nil {
		return err
	}
	s.passLocked(next, e)
	hiddenIn, err := next.hiddenByStaged(e, &s.lately)
	if err != nil {
		return err
	}
	next.remove(e.ids.byPart())
	for part := range hiddenIn {
		next.noteHidden(part)
	}
	next.addSegment(e.seg, next.seq)
	s.current.publish(next)
	return nil
}

// remove deletes live docs, given by part, from a draft and counts them.
func (snap *Snapshot) remove(byPart map[int][]uint32) {
	for part, docs := range byPart {
		snap.kill(part, docs...)
		snap.removed += uint64(len(docs))
	}
}
