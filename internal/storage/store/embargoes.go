package store

import "tidewater/internal/model/record"

// EmbargoEnded reports whether the archive's clock may have ended an embargo that runs until after one time, and no later than another.
func (s *Store) EmbargoEnded(after, through record.Time) bool {
	snap := s.Snapshot()
	defer snap.Release()
	if through = min(through, snap.clock); through <= after {
		return false
	}
	for _, part := range snap.parts {
		if part.Source.Restricts() {
			if lapsed, err := part.Lapsed(after, through); err != nil || live(lapsed) > 0 {
				return true
			}
		}
	}
	return len(snap.shelves.Lapsed(snap.Shelved(), after+1)) > 0
}

// leavingClock returns the time by which a record must be public to go to a shelf, where nothing can hide it again.
// One machine's clock may be taken back, so by that no embargo has ended.
func (s *Store) leavingClock(snap *Snapshot) record.Time {
	if s.cfg.SoleClock != nil && s.cfg.SoleClock() {
		return min(snap.clock, 1)
	}
	return snap.clock
}
