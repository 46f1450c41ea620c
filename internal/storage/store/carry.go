package store

import (
	"slices"

	"tidewater/internal/storage/entry"
)

// The floor stays below the setups that follow the last write, for as long as no other write comes. They would keep
// their log, with its deleted records or its damage. So they are written again, at the start of a new log.

// onlySetupsAboveFloor reports whether each entry above the floor, if there is any, is a shown setup. It needs either lock.
func (t *tail) onlySetupsAboveFloor() bool {
	return len(t.pending) == 0 && !slices.ContainsFunc(t.shown, func(k kept) bool { return k.Seq > t.mark.Floor && k.Kind != entry.Setup })
}

// carrySetups lets go of the logs that must be replaced, if only setups keep them.
func (s *Store) carrySetups() error {
	if s.retireUpTo.Load() == 0 {
		return nil
	}
	s.logging.Lock()
	defer s.logging.Unlock()
	frame, floor := s.setupsToCarry()
	if frame == nil {
		return nil
	}
	if err := s.appendFrame(frame, reserveToo); err != nil {
		return err
	}
	s.turn.lock()
	defer s.turn.unlock()
	for i := range s.logEnds {
		s.logEnds[i] = floor
	}
	s.dropLogsLocked()
	return nil
}

// setupsToCarry returns a frame of the entries above the floor, or nil unless that would free all closed logs at once.
func (s *Store) setupsToCarry() (frame []byte, floor uint64) {
	s.turn.lock()
	defer s.turn.unlock()
	t, closed := &s.tail, len(s.logEnds)
	switch floor = t.mark.Floor; {
	case !slices.Contains(s.logs[:closed], s.retireUpTo.Load()), s.current.Load().flushed < floor, len(s.frame) > 0, !t.onlySetupsAboveFloor():
	case s.logEnds[closed-1] < t.mark.Shown: // a replay would meet that later setup first
		s.retireLogsLocked()
	default:
		for _, k := range t.shown {
			if k.Seq > floor {
				frame = appendEntry(frame, &k.logged)
			}
		}
	}
	return frame, floor
}
