package core

import (
	"crypto/ed25519"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestOnlyAMemberWhoseIDMayHaveChangedIsMisplaced(t *testing.T) {
	a, other := rostertest.New(3, 1), rostertest.New(3, 1)
	a.Admit("contested:1")
	other.Step(roster.Step{Action: roster.Admit, Archive: "z", Key: rostertest.Public(other.MirrorKey("z", 0)), Addr: "z:1"})
	a.Merge(other.Roster)
	a.Admit("plain:1")
	a.Admit("again:1")
	a.Step(roster.Step{Action: roster.SetStewards, Stewards: a.Roster.Stewards})
	chain := a.Chain(vfs.NewMem())
	chain.NoteDropped([]ed25519.PublicKey{rostertest.Public(a.Keys[5])})
	for archive, want := range map[string]bool{"a0000": false, "a0003": true, "a0004": false, "a0005": true} {
		if misplaces(wire.Path{}, chain, archive, false) != want || misplaces(wire.Path{Offers: wire.OffersSubstitutes}, chain, archive, true) {
			t.Errorf("%s is misjudged: by 0.4.0 it should be %v", archive, want)
		}
		if isNewcomer := archive != "a0000"; misplaces(wire.Path{}, a.Chain(vfs.NewMem()), archive, true) != isNewcomer {
			t.Errorf("%s is misjudged by a mirror that knows of no drop", archive)
		}
	}
}
