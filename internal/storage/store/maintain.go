package store

import (
	"errors"

	"tidewater/internal/base/vfs"
)

const (
	// A writer that finds this many times the usual backlog works it off itself.
	backlogFactor = 4
	// logFactor bounds the log, in buffers, when writes are small or all deletes.
	logFactor = 4
	// largestBuffer is how many times its least size the buffer may grow.
	largestBuffer = 8
)

// Maintain does one flush, merge, or step of a purge, a rebuild or a cut, if any is due, and reports whether to call it
// again. A merge may take minutes, and a second goroutine can do the short steps
// meanwhile. After an error nothing is lost: call again later. Each damaged segment
// that the store finds is mended if it can be, and is reported once either way, as vfs.ErrCorrupt.
func (s *Store) Maintain() (more bool, err error) {
	pick, inBuild := s.policy.atPace()
	if inBuild {
		return s.maintain(pick, s.cutter.widest())
	}
	return s.maintain(pick, 0)
}

// Tidy is Maintain for when writes have paused: it merges far more readily, which
// during a load would rewrite each record many times over.
func (s *Store) Tidy() (more bool, err error) {
	return s.maintain(s.policy.pickInPause, 0)
}

// maintain merges what pick chooses, and begins no cut of fewer than leastCut segments.
func (s *Store) maintain(pick func(idle []candidate) []candidate, leastCut int) (more bool, err error) {
	if s.enter() != nil {
		return false, nil
	}
	defer s.working.RUnlock()
	// A step that fails holds up no other. On a full disk, a later one may be what frees the room for it.
	for _, step := range []func() (bool, error){
		s.flushIfDue,
		s.saveIfDue,
		s.rewriter.dropEmpty,
		func() (bool, error) { return false, s.saver.addSpares() },
		func() (bool, error) { return false, s.rewriter.mend() },
		func() (bool, error) { return s.rewriter.merge(pick) },
		func() (bool, error) { return s.rewriter.merge(s.policy.pickWasteful) },
		s.rewriter.purge,
		s.narrow,
		s.rewriter.outlineAnew,
		s.rewriter.rebuild,
		func() (bool, error) {
			if vfs.NoRoom(err) { // a cut only takes room
				return false, nil
			}
			return s.cutter.step(leastCut)
		},
	} {
		did, failure := step()
		if errors.Is(failure, ErrStopped) {
			return false, err
		}
		if vfs.NoRoom(failure) {
			s.cutter.abandon()
		}
		if err = errors.Join(err, failure); did && failure == nil {
			return true, err
		}
	}
	return false, err
}

func (s *Store) flushIfDue() (bool, error) {
	if !s.flushDue() || s.awaitsMirror() || !s.flushing.TryLock() {
		return false, nil
	}
	defer s.flushing.Unlock()
	if err := s.freeze(); err != nil || s.awaitsMirror() {
		return true, err
	}
	return true, s.flush()
}

func (s *Store) saveIfDue() (bool, error) {
	if !s.folder.unsaved.Load() {
		return false, nil
	}
	return false, s.saver.save()
}

// bufferSize returns the bytes of heap that call for a flush. A large archive has a larger buffer, since it tends
// to take more writes. Each flush has a fixed cost, and each tier of small segments costs a merge and slows searches.
func (s *Store) bufferSize(snap *Snapshot) int {
	return min(max(s.limits.buffer, s.limits.perRecord*int(snap.lineup.records)), largestBuffer*s.limits.buffer)
}

// bufferFull reports whether the buffer that takes writes may take no more.
func (s *Store) bufferFull() bool {
	snap := s.current.Load()
	return snap.openBuffer().Bytes() >= s.limits.backlog+s.bufferSize(snap)-s.limits.buffer
}

// flushDue reports whether a flush's worth of writes need the log.
func (s *Store) flushDue() bool {
	snap := s.current.Load()
	return snap.bufferBytes() >= s.bufferSize(snap) || s.unflushed(snap, 1) || snap.shelved != nil && snap.frozen() >= 0 || s.wal.retireDue()
}

// backlogged reports whether writers must wait. A buffer that is being flushed
// does not count, so that the next one fills meanwhile.
func (s *Store) backlogged() bool {
	return s.bufferFull() || s.unflushed(s.current.Load(), backlogFactor)
}

// unflushed reports whether the bulk batches or the log are that many flushes' worth.
func (s *Store) unflushed(snap *Snapshot, flushes int) bool {
	return snap.lineup.bulks >= flushes || s.wal.size.Load() >= int64(flushes*logFactor*s.bufferSize(snap))
}

// makeRoom and thinOut are the backpressure: when Maintain falls behind, a writer
// flushes or merges before it writes. So heap, replay time and the number of segments
// are bounded whatever the caller's goroutines do, and a disk that cannot take the
// work refuses the write. Only deletes go on while it is full.
func (s *Store) makeRoom() (err error) {
	if !s.backlogged() {
		return nil
	}
	s.counters.stalls.Add(1)
	defer s.wake()
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if s.current.Load().frozen() >= 0 && s.backlogged() {
		err = s.flush()
	}
	// A full buffer is only frozen, so that writes go on while Maintain flushes it.
	if err == nil && s.bufferFull() {
		err = s.freeze()
	}
	if err == nil && s.backlogged() {
		err = s.flush()
	}
	return err
}

func (s *Store) thinOut() error {
	if !s.policy.fragmented() {
		return nil
	}
	merged, err := s.rewriter.merge(s.policy.pickSmallest)
	if merged {
		s.counters.stalls.Add(1)
		s.wake()
	}
	return err
}
