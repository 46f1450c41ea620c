package view

import (
	"cmp"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// noteNewcomers fills in EmptyAsOf for the members that next adds. None of them can write until most members store next. So each was
// empty for as long as half of the members showed no later roster than this one, which is the proof by which searches have left it out until now.
// A roster of one proves nothing: nobody confirms it at a start, so its member may have gone back to a snapshot from before next.
func (s *State) noteNewcomers(next *roster.Roster) {
	old := s.Roster
	if old == nil || !next.Includes(old.Version()) || next.StewardsSet != old.StewardsSet {
		s.ForgetEmpty()
		return
	}
	var beats []clock.Instant
	for i := range s.Entries {
		if e := &s.Entries[i]; !e.Hearsay && old.Includes(e.RosterVersion) && !old.Excused(wire.NodeID(i)) {
			beats = append(beats, e.Vouched)
		}
	}
	need := old.Half()
	if !s.AdmitsOnce || len(old.Members) == 1 || len(beats) < need {
		return
	}
	slices.SortFunc(beats, func(a, b clock.Instant) int { return cmp.Compare(b.Mono, a.Mono) })
	asOf := beats[need-1]
	for _, beat := range beats[:need] {
		asOf.Wall = min(asOf.Wall, beat.Wall)
	}
	for i := range next.Members {
		if m := &next.Members[i]; m.Admitted > old.Number {
			s.EmptyAsOf[m.ID] = asOf
		}
	}
}

// ForgetEmpty drops what was concluded about newcomers, since one of them may have been a member before.
func (s *State) ForgetEmpty() {
	s.AdmitsOnce, s.EmptyAsOf = false, map[wire.NodeID]clock.Instant{}
}
