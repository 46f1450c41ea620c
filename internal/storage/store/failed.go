package store

// A batch that the log failed to take may still be in its file, and in any copy that was made of that meanwhile. So may
// one that was under way when the last process crashed. It must never take effect after something later has been
// acknowledged, even a refusal or a write that changed nothing, since those say what the store holds.
//
// Every append first removes a failed frame from the log. A copy is beyond reach, so it is made to look old:
// whatever is acknowledged next gets a sequence number that the copy lacks.

// OutdateOthers does the same for the batches that another copy of the folder may have logged since the two parted. From now on
// every reply rests on an entry of this process. It does not block.
func (s *Store) OutdateOthers() { s.outdates.Store(true) }

// owedLocked returns the lowest sequence number under which anything is acknowledged.
func (s *Store) owedLocked() uint64 {
	if s.outdates.Load() {
		return max(s.owed, s.openedAt+1)
	}
	return s.owed
}

// skipFailedLocked comes before a batch. It gives the sequence numbers of failed batches to empty ones.
func (s *Store) skipFailedLocked(in room) error { return s.skipToLocked(s.offered, in) }

// outnumberFailedLocked comes before any reply that rests on what the store holds, and has no batch of its own.
// After a failure it logs an empty one in its place.
func (s *Store) outnumberFailedLocked() error {
	if err := s.skipFailedLocked(reserveToo); err != nil {
		return err
	}
	return s.skipToLocked(s.owedLocked(), reserveToo)
}

// skipToLocked logs empty batches up to a sequence number.
func (s *Store) skipToLocked(seq uint64, in room) error {
	if s.Seq() >= seq {
		return nil
	}
	for s.tail.last() < seq {
		s.addLocked(s.beginRunLocked(s.emptyEntryLocked()))
	}
	return s.offerLocked(in)
}

// endLog removes any failed frame, and tells the next Open if no batch is left to outnumber. If either cannot be done,
// that Open is like one after a crash.
func (s *Store) endLog() {
	if !s.wal.begun() {
		return
	}
	if !s.saver.released.Load() && !s.cfg.ShowsPending {
		_ = s.wal.sync() // or else the register shows those entries again
	}
	if s.wal.discardFailed() == nil && s.Seq() >= max(s.offered, s.owedLocked()) {
		_ = s.wal.seal()
	}
}
