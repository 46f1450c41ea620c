package store

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/model/idset"
)

// A request may lie unread at one machine while its client gives up, and writes the record again through the other.
// Package writeorder sees only the writes that its own machine has led, so the store remembers when it was given others.

// ErrOvertaken refuses a batch that might undo a later write.
var ErrOvertaken = errors.New("one of its records may have been written at the archive's other machine while this request waited; nothing was written")

// foreign is the writes of other leaders that the store has taken. It is guarded by the turn.
type foreign struct {
	recent []foreignWrite // oldest first
	any    bool           // there are others, of any ids
	anyAt  time.Duration  // when the last of those came
}

type foreignWrite struct {
	at  time.Duration // on the monotonic clock
	ids idset.Set
}

func (s *Store) noteForeignLocked(entries []*decoded) {
	const mostWrites, mostIDs = 256, 256
	if s.cfg.Clock == nil {
		return
	}
	f, now := &s.foreign, s.cfg.Clock().Mono
	for _, e := range entries {
		if e.seg != nil || len(e.changes) > mostIDs {
			f.forget(now)
		} else if len(e.changes) > 0 {
			hashes := make([]uint64, len(e.changes))
			for i, c := range e.changes {
				hashes[i] = idset.Hash(c.id)
			}
			f.recent = append(f.recent, foreignWrite{now, idset.Of(hashes)})
		}
		if len(f.recent) > mostWrites {
			f.forget(f.recent[0].at)
			f.recent = f.recent[1:]
		}
	}
}

func (f *foreign) forget(at time.Duration) { f.any, f.anyAt = true, max(f.anyAt, at) }

func (s *Store) overtakenLocked(b *Batch) bool {
	f := &s.foreign
	if b.age == nil || !f.any && len(f.recent) == 0 {
		return false
	}
	now := s.cfg.Clock().Mono // first, so that a pause makes the batch seem older
	arrived := now - b.age()
	for _, w := range slices.Backward(f.recent) {
		if w.at < arrived {
			break
		}
		if slices.ContainsFunc(b.ops, func(op Op) bool { return w.ids.Overlaps(idset.Set{idset.Hash(op.id())}) }) {
			return true
		}
	}
	return f.any && f.anyAt >= arrived
}
