package view

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
)

// Disputed reports whether the roster may be the side of a fork on which the alliance has not settled.
// Once enough members have stored the roster that cannot be, and the answer costs nothing.
func (s *State) Disputed(now clock.Instant) bool {
	r := s.Roster
	if s.Outdated || s.settled.Load() == r || len(r.Members) == 1 {
		return s.Outdated
	}
	shows := func(m *roster.Member) uint64 { return s.Entries[m.ID].RosterVersion }
	if _, settled := r.Tally(shows); settled {
		s.settled.Store(r)
		return false
	}
	return !r.Unrivalled(shows, func(m *roster.Member) bool {
		e := &s.Entries[m.ID]
		return e.Fresh(now) && r.Includes(e.RosterVersion)
	})
}
