package view

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
)

// Disputed reports whether the roster may be the side of a fork on which the alliance has not settled.
// Once enough members have stored the roster that cannot be, and the answer costs nothing.
func (s *State) Disputed(now clock.Instant) bool {
	r := s.Roster
	if s.Outdated || s.isSettled() {
		return s.Outdated
	}
	return !r.Unrivalled(s.shows, func(m *roster.Member) bool {
		e := &s.Entries[m.ID]
		return e.Fresh(now) && r.Includes(e.RosterVersion)
	})
}

// isSettled reports whether enough members are known to have stored the roster, and remembers it once they are.
func (s *State) isSettled() bool {
	r := s.Roster
	if s.settled.Load() == r || len(r.Members) == 1 {
		return true
	}
	_, settled := r.Tally(s.shows)
	if settled {
		s.settled.Store(r)
	}
	return settled
}

func (s *State) shows(m *roster.Member) uint64 { return s.Entries[m.ID].Stored }
