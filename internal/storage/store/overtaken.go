package store

import (
	"errors"
	"time"
)

// A request may lie unread at one machine while its client gives up, and writes the record again through the other.
// Package writeorder sees only the writes that its own machine has led, and the other's leave no entry if they change nothing.
// So the store refuses every request that arrived while the other machine could still acknowledge a write.

// ErrOvertaken refuses a batch that might undo a later write.
var ErrOvertaken = errors.New("one of its records may have been written at the archive's other machine while this request waited; nothing was written")

// foreign says until when that was, on the monotonic clock. It is guarded by the turn.
type foreign struct {
	any   bool
	until time.Duration
}

func (f *foreign) forget(at time.Duration) {
	if !f.any || f.until < at {
		f.any, f.until = true, at
	}
}

// RefuseArrivedBy has every batch refused whose request may have arrived by a time on the monotonic clock.
func (s *Store) RefuseArrivedBy(at time.Duration) {
	s.turn.lock()
	defer s.turn.unlock()
	s.foreign.forget(at)
}

func (s *Store) overtakenLocked(b *Batch) bool {
	if b.age == nil || !s.foreign.any {
		return false
	}
	now := s.cfg.Clock().Mono // first, so that a pause makes the batch seem older
	return now-b.age() <= s.foreign.until
}
