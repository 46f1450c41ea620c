package vouching

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

func TestNoMirrorIsAskedWhileItsNodeOrAWitnessMayKeepNoLeases(t *testing.T) {
	alliance := rostertest.New(4, 1)
	mirror := rostertest.Public(alliance.MirrorKey("a0000", 0))
	alliance.Step(roster.Step{Action: roster.SetMirror, Archive: "a0000", Key: mirror, Addr: "mirror:1"})
	signedBy := func(wordVersion uint64) *manifest.Manifest {
		const headWordVersion = 8*wire.Field | wire.Required
		head, err := manifest.ReadAuthenticated(append(wire.AppendUint(nil, headWordVersion, wordVersion), make([]byte, 64)...))
		if err != nil {
			t.Fatal(err)
		}
		return &manifest.Manifest{Head: head, Standing: pledge.Standing{Own: &pledge.Pledge{Witnesses: []wire.NodeID{1, 2}, Mirror: pledge.NameOf(mirror)}}}
	}
	for name, c := range map[string]struct {
		held  *manifest.Manifest
		keeps bool
	}{"this release": {signedBy(summary.WordVersion), true}, "3b1e79d": {signedBy(0x206), true}, "1a33730": {signedBy(0x205), false}, "unknown": {}} {
		for id := range 4 {
			v := view.State{Roster: alliance.Roster, Entries: make([]view.Entry, 4)}
			for i := range v.Entries {
				v.Entries[i].Manifest = signedBy(summary.WordVersion)
			}
			v.Entries[id].Manifest = c.held
			if asked := NamingPledge(&v, 0) != nil; asked != (c.keeps || id == 3) {
				t.Errorf("with the release of member %d %s, the mirror is asked: %v", id, name, asked)
			}
		}
	}
}

func TestAPairedMirrorThatIsAskedWithNoPledgeNeedsThePlannersRoster(t *testing.T) {
	alliance := rostertest.New(3, 1)
	alliance.Step(roster.Step{Action: roster.SetMirror, Archive: "a0000", Key: rostertest.Public(rostertest.New(1, 2).Keys[0]), Addr: "mirror:1"})
	before := alliance.Roster
	alliance.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0000"})
	view.New(alliance.Roster).Read(func(v *view.State) {
		member := &v.Roster.Members[0]
		if (Pledges{view: v}).AnyPaired(member) != nil {
			t.Error("a planner asks although its roster may be old")
		}
		if p := (Pledges{view: v, current: true}).AnyPaired(member); PairedMayAnswer(before, p.Number) || !PairedMayAnswer(v.Roster, p.Number) {
			t.Error("only a mirror that knows of the reset may go by its lease")
		}
	})
}
