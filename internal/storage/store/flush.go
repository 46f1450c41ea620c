package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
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
	return s.save()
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
		s.pace.Store(steady)
	}
	gone, err := s.flushGone(snap.past, batches.until, live(input) == 0)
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
	s.dropLogsLocked()
	s.counters.flushes.Add(1)
	return nil
}

// dropLogsLocked retires the logs that are not needed any more, and notes when a flush would help to retire others that must go.
func (s *Store) dropLogsLocked() {
	flushed := s.current.Load().flushed
	for len(s.logEnds) > 0 && s.logEnds[0] <= min(flushed, s.tail.mark.Floor) {
		s.folder.retireLocked(fileName(s.logs[0], logSuffix))
		s.logs, s.logEnds = s.logs[1:], s.logEnds[1:]
	}
	switch at := slices.Index(s.logs, s.retireUpTo.Load()); {
	case at < 0:
		s.retireUpTo.Store(0)
	case at >= len(s.logEnds):
		s.retireFrom.Store(0)
	case s.logEnds[at] > flushed:
		s.retireFrom.Store(s.logEnds[at])
	default:
		s.retireFrom.Store(math.MaxUint64) // it waits for the floor
	}
}

// retireDue reports whether a log that must be replaced calls for a flush.
func (s *Store) retireDue() bool { return s.retireUpTo.Load() != 0 && s.Seq() >= s.retireFrom.Load() }

// freeze closes the buffer to writes, and the log too unless it is still small.
// It does nothing while an earlier buffer is frozen, which bounds the heap. The caller holds flushing.
func (s *Store) freeze() error {
	if s.current.Load().frozen() >= 0 {
		return nil
	}
	if s.nextLog != nil || s.retireUpTo.Load() != 0 && !s.logsPileUp() || s.logSize.Load() >= int64(s.limits.buffer/logFactor) {
		if err := s.prepareLog(); err != nil {
			return err
		}
		s.logging.Lock()
		defer s.logging.Unlock()
	}
	s.turn.lock()
	defer s.turn.unlock()
	if s.nextLog != nil {
		// A refused frame must not outlive the log: the next one has its number, and is empty.
		if err := s.log.DiscardFailed(); err != nil {
			return err
		}
		s.useLog(s.nextLog)
		s.nextLog = nil
	}
	s.current.freezeBufferLocked()
	return nil
}

// logsPileUp reports whether several closed logs wait for the next flush. A log that must be replaced is then closed only after
// that. On a full disk, each start would otherwise spend a file of the reserve on a purge that cannot go on.
func (s *Store) logsPileUp() bool {
	s.turn.lock()
	defer s.turn.unlock()
	snap := s.current.Load()
	return len(s.logEnds) > 1 && snap.flushed < s.logEnds[0] && s.logEnds[0] <= snap.seq
}

// prepareLog sets nextLog to an empty log that the catalogue durably lists.
func (s *Store) prepareLog() error {
	if err := s.createLog(); err != nil {
		return err
	}
	return s.save()
}

func (s *Store) createLog() error {
	if s.nextLog != nil {
		return nil
	}
	file := s.folder.nextNumber()
	name := fileName(file, logSuffix)
	log, err := commitlog.Create(s.cfg.FS, name)
	if err == nil {
		if err = s.cfg.FS.SyncDir("."); err != nil {
			err = errors.Join(err, log.Close())
		}
	}
	if err != nil {
		s.folder.discard(name)
		return err
	}
	s.keepSpare(log, name)
	s.turn.lock()
	defer s.turn.unlock()
	s.nextLog, s.logs = log, append(s.logs, file)
	return nil
}

// useLog ends the log in use, if any, and sends later batches to the next of logs.
func (s *Store) useLog(log *commitlog.Writer) {
	if s.log != nil {
		_ = s.log.Close() // all of it is synced
		s.logEnds = append(s.logEnds, s.logged)
	}
	s.log = log
	s.logSize.Store(log.Size())
}
