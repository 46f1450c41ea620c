package view

import (
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/manifest"
)

func TestAMirrorsManifestNeitherSettlesNorUnsettlesARoster(t *testing.T) {
	for _, stored := range []bool{true, false} {
		a := rostertest.New(3, 1)
		before := a.Roster.Version()
		a.Step(roster.Step{Action: roster.Remove, Archive: a.Roster.Members[2].Archive})
		var s State
		var now clock.Instant
		s.SetRoster(a.Roster)
		show := func(member int, version uint64) {
			m := &manifest.Manifest{Head: new(manifest.Head)}
			m.Owner, m.Roster = a.Roster.Members[member].ID, version
			s.Set(m, now)
		}
		show(0, a.Roster.Version())
		if show(1, before); stored {
			show(1, a.Roster.Version())
		}
		show(1, 0)
		if disputed := s.Disputed(now); disputed == stored {
			t.Errorf("stored by the mirror's node: %v, disputed: %v", stored, disputed)
		}
	}
}
