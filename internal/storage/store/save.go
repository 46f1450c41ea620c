package store

import "slices"

// save publishes a catalogue of the current snapshot, and removes the files that
// only older ones needed. If it fails, either catalogue may be the one on disk.
func (s *Store) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	if err := s.spill(); err != nil {
		return err
	}

	s.turn.lock()
	c, garbage, shelved := s.catalogueLocked(), s.folder.takeGarbageLocked(), s.current.Load().shelved
	s.turn.unlock()

	replaced, err := s.saveShelved(c, shelved)
	if garbage = append(garbage, replaced...); err == nil {
		err = c.save(s.cfg.FS)
	}
	if err == nil {
		err = c.saveAs(s.cfg.FS, spareOf(catalogueName))
	}
	if err != nil {
		s.turn.lock()
		s.folder.retireLocked(garbage...)
		s.turn.unlock()
		return err
	}
	s.released.Store(false)
	s.folder.discard(garbage...)
	return nil
}

func (s *Store) catalogueLocked() *catalogue {
	snap := s.current.Load()
	c := &catalogue{flushed: snap.flushed, seq: snap.seq, removed: snap.removed, logs: slices.Clone(s.logs), runs: snap.runs, past: snap.past, mark: s.tail.durable, shelved: s.shelved}
	c.clock, c.hidings, c.senders = snap.clock, snap.hidings, snap.senders
	c.shelvesExpose, c.tokens = snap.shelvesExpose, snap.tokens
	c.mark.Floor, c.mark.Shown = s.tail.mark.Floor, 0
	for i, o := range snap.origins {
		if seg := o.segment; snap.listed(i) {
			c.segments = append(c.segments, listedSegment{file: seg.file, size: uint64(seg.Size()), newest: o.newest, spilled: seg.spilled, recent: seg.recent, exposing: o.exposing > 0})
		}
	}
	return c
}

// listed reports whether a part belongs in the catalogue. Until a flush covers
// it, a bulk batch's segment is named by the log alone, and must stay as it is.
func (snap *Snapshot) listed(part int) bool {
	o := snap.origins[part]
	return o.segment != nil && o.newest <= snap.flushed
}

// spill moves the longest lists of deletions into files of their own, so that the catalogue
// stays small however many records were ever deleted, and from however many segments.
func (s *Store) spill() error {
	for {
		s.turn.lock()
		snap := s.current.Load()
		at := s.nextSpillLocked(snap)
		if at < 0 {
			s.turn.unlock()
			return nil
		}
		seg := snap.origins[at].segment
		covered := len(seg.recent)
		s.turn.unlock()

		file := s.folder.nextNumber()
		name := fileName(file, deletedSuffix)
		if err := saveDeleted(s.cfg.FS, file, snap.parts[at].Deleted); err != nil {
			s.folder.discard(name)
			return err
		}

		s.turn.lock()
		if s.current.Load().partOf(seg.Segment) < 0 { // merged away meanwhile
			s.folder.retireLocked(name)
		} else {
			s.folder.retireLocked(seg.spillFiles()...)
			seg.spilled, seg.recent, seg.respill = file, slices.Clone(seg.recent[covered:]), false
		}
		s.turn.unlock()
	}
}

// nextSpillLocked returns the part whose deletions should leave the catalogue, or -1.
func (s *Store) nextSpillLocked(snap *Snapshot) int {
	const mostLists = 8 // of the greatest length, or their equal in shorter ones
	at, longest, all := -1, 0, 0
	for i, seg := range snap.lineup.segments {
		if seg.respill {
			return i
		}
		if all += len(seg.recent); len(seg.recent) > longest {
			at, longest = i, len(seg.recent)
		}
	}
	if longest < s.limits.spill && all < mostLists*s.limits.spill {
		return -1
	}
	return at
}

func (seg *segment) spillFiles() []string {
	if seg.spilled == 0 {
		return nil
	}
	return []string{fileName(seg.spilled, deletedSuffix)}
}
