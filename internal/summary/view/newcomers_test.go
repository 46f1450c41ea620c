package view

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/manifest"
)

func TestANewcomerWasEmptyWhenHalfLastShowedTheRosterWithoutIt(t *testing.T) {
	at := func(seconds time.Duration) clock.Instant { return clock.Instant{}.Add(seconds * time.Second) }
	for want, beats := range map[time.Duration][]time.Duration{5: {9, 1, 5, 7, 2}, 1: {9, 1, 5}, 0: {9, 8}} {
		a := rostertest.New(5, 1)
		var s State
		s.SetRoster(a.Roster)
		s.AdmitsOnce = true
		for i, beat := range beats {
			m := &manifest.Manifest{Head: new(manifest.Head)}
			m.Owner, m.Roster = a.Roster.Members[i].ID, a.Roster.Version()
			s.Set(m, at(beat))
		}
		a.Admit("127.0.0.1:1")
		s.SetRoster(a.Roster)
		if got, known := s.EmptyAsOf[5]; got != at(want) || known != (want > 0) || len(s.EmptyAsOf) > 1 {
			t.Errorf("beats at %d: %v", beats, s.EmptyAsOf)
		}
	}
}

func TestALoneMembersBeatShowsNoNewcomerEmpty(t *testing.T) {
	a := rostertest.New(1, 1)
	var s State
	s.SetRoster(a.Roster)
	s.AdmitsOnce = true
	m := &manifest.Manifest{Head: new(manifest.Head)}
	m.Owner, m.Roster = a.Roster.Members[0].ID, a.Roster.Version()
	s.Set(m, clock.Instant{}.Add(time.Second))
	a.Admit("127.0.0.1:1")
	if s.SetRoster(a.Roster); len(s.EmptyAsOf) > 0 {
		t.Errorf("counted as empty: %v", s.EmptyAsOf)
	}
}
