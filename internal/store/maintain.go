package store

import "errors"

const (
	// A writer that finds this many times the usual backlog works it off itself.
	backlogFactor = 4
	// logFactor bounds the log, in buffers, when writes are small or all deletes.
	logFactor = 4
)

// Maintain does one flush or merge, if any is due, and reports whether to call it
// again. A merge may take minutes, and a second goroutine can do the short steps
// meanwhile. After an error nothing is lost: call again later.
func (s *Store) Maintain() (more bool, err error) { return s.maintain(growth) }

// Tidy is Maintain for when writes have paused: it merges far more readily, which
// during a load would rewrite each record many times over.
func (s *Store) Tidy() (more bool, err error) { return s.maintain(tidyGrowth) }

func (s *Store) maintain(factor float64) (more bool, err error) {
	if s.enter() != nil {
		return false, nil
	}
	defer s.working.RUnlock()
	if s.flushDue(1) && s.flushing.TryLock() {
		defer s.flushing.Unlock()
		err = s.flush()
		return err == nil, err
	}
	if s.unsaved.Load() {
		if err := s.save(); err != nil {
			return false, err
		}
	}
	more, err = s.merge(func(idle []candidate) []candidate { return s.pickDue(idle, factor) })
	if errors.Is(err, ErrStopped) {
		return false, nil
	}
	return more, err
}

// flushDue reports whether at least factor flushes' worth of writes need the log.
func (s *Store) flushDue(factor int) bool {
	snap := s.current.Load()
	bulks := 0
	for i, o := range snap.origins {
		if o.segment != nil && !snap.listed(i) {
			bulks++
		}
	}
	return bulks >= factor || snap.bufferBytes() >= factor*s.limits.buffer ||
		s.logSize.Load() >= int64(factor*logFactor*s.limits.buffer)
}

// catchUp is the backpressure: when Maintain falls behind, the writer flushes or
// merges before it writes. So heap, replay time and the number of segments are
// bounded whatever the caller's goroutines do, and a disk that cannot take the
// work refuses the write.
func (s *Store) catchUp() (err error) {
	if s.flushDue(backlogFactor) {
		s.counters.stalls.Add(1)
		s.flushing.Lock()
		if s.flushDue(backlogFactor) {
			err = s.flush()
		}
		s.flushing.Unlock()
		s.wake()
	}
	if err == nil && s.crowded(s.current.Load()) {
		var merged bool
		if merged, err = s.merge(s.pickSmallest); merged {
			s.counters.stalls.Add(1)
			s.wake()
		}
	}
	return err
}
