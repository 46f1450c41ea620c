package store

import (
	"fmt"
	"io"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
)

// flush turns the buffer into a segment and lists it, and any bulk batches, in
// the catalogue. Writes go on into a new buffer. The caller holds flushing.
func (s *Store) flush() error {
	if err := s.freeze(); err != nil {
		return err
	}
	if err := s.flushFrozen(); err != nil {
		return err
	}
	return s.saver.save()
}

// flushFrozen turns the oldest frozen buffer into a segment. The caller holds flushing.
func (s *Store) flushFrozen() error {
	snap := s.Snapshot()
	defer snap.Release()
	at := snap.frozen()
	input, batches := snap.parts[at], snap.origins[at]
	if batches.after != snap.flushed {
		return fmt.Errorf("segments end at batch %d, and the oldest buffer follows batch %d: %w", snap.flushed, batches.after, vfs.ErrCorrupt)
	}
	view := input.Source.(*index.View)
	if view.Bytes() >= s.limits.buffer {
		s.policy.noteSteady()
	}
	gone, err := s.goneLists.flush(snap.past, batches.until, live(input) == 0, s.wal.retiring())
	if err != nil {
		s.folder.discard(gone.made...)
		return err
	}
	var moved []uint32
	var seg *segment
	if live(input) > 0 {
		seg, err = s.folder.writeSegment(snap.basis(), func(w io.Writer, like *index.Segment) (err error) {
			moved, err = view.Write(w, input.Deleted, like)
			return err
		})
		if err != nil {
			s.folder.discard(gone.made...)
			return err
		}
		defer seg.release()
	}

	s.turn.lock()
	defer s.turn.unlock()
	next := s.current.draft()
	next.flushed = batches.until
	unneeded := gone.applyTo(&next.past)
	if err := s.current.swapLocked(next, []index.Part{input}, [][]uint32{moved}, seg); err != nil {
		s.folder.retireLocked(gone.made...)
		return err
	}
	s.folder.retireLocked(unneeded...)
	s.wal.dropLogsLocked()
	s.counters.flushes.Add(1)
	return nil
}

// freeze closes the buffer to writes, and the log too unless it is still small.
// It does nothing while an earlier buffer is frozen, which bounds the heap. The caller holds flushing.
func (s *Store) freeze() error {
	if s.current.Load().frozen() >= 0 {
		return nil
	}
	if s.wal.switchDue(int64(s.limits.buffer / logFactor)) {
		if err := s.prepareLog(); err != nil {
			return err
		}
		s.wal.logging.Lock()
		defer s.wal.logging.Unlock()
	}
	s.turn.lock()
	defer s.turn.unlock()
	if err := s.wal.switchLocked(); err != nil {
		return err
	}
	s.current.freezeBufferLocked()
	return nil
}

// prepareLog has an empty log ready to switch to, which the catalogue durably lists.
func (s *Store) prepareLog() error {
	if err := s.wal.createLog(); err != nil {
		return err
	}
	return s.saver.save()
}
