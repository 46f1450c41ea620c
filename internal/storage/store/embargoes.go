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
