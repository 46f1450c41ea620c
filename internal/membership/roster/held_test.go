package roster_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestOnlyNewStewardsDropAStepThatPartsWitnesses(t *testing.T) {
	a, successor := rostertest.New(4, 1), keyOf(9)
	takeover := roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{rostertest.Public(a.Steward), rostertest.Public(successor)}}
	other := after(a.Roster, a.Steward, admission("x", 1))
	for _, action := range []roster.Action{roster.Remove, roster.ResetWitnesses} {
		taken := after(a.Roster, successor, takeover)
		parted := after(taken, successor, roster.Step{Action: action, Archive: "a0001"})
		for _, stored := range []bool{false, true} {
			disk := vfs.NewMem()
			if stored {
				must(must(roster.OpenChain(disk, taken.File())).Extend(parted.Entries(1)...))
			} else if err := must(roster.OpenChain(disk, parted.File())).NoteHeld(); err != nil {
				t.Fatal(err)
			}
			if _, err := roster.OpenChain(disk, other.File()); !errors.Is(err, roster.ErrDropsSteps) {
				t.Errorf("%v, stored %v: the other side's file gives %v", action, stored, err)
			}
			anew := after(other, a.Steward, takeover)
			for file, want := range map[*roster.Roster]*roster.Roster{a.Roster: parted, anew: anew} {
				if got := must(roster.Peek(disk, file.File())); got.Version() != want.Version() {
					t.Errorf("%v, stored %v: file %d gives roster %d", action, stored, file.Number, got.Number)
				}
			}
		}
	}
}

func TestAnUpgradeRevivesNoRemovalThatWasGivenUp(t *testing.T) {
	a := rostertest.New(4, 1)
	taken := after(a.Roster, a.Steward, roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{rostertest.Public(a.Steward)}})
	current := after(a.Roster, a.Steward, roster.Step{Action: roster.Move, Archive: "a0001", Addr: "h:1"})
	for name, before := range map[string]*roster.Roster{"the same stewards": a.Roster, "new stewards": taken} {
		disk, givenUp := vfs.NewMem(), after(before, a.Steward, roster.Step{Action: roster.Remove, Archive: "a0001"})
		if err := vfs.WriteFile(disk, roster.HeldName, givenUp.File()); err != nil { // as release 0.4.0 left it
			t.Fatal(err)
		}
		for start := range 2 {
			chain, err := roster.OpenChain(disk, current.File())
			if err != nil || chain.NoteHeld() != nil || chain.Current().Version() != current.Version() {
				t.Errorf("after a removal by %s, start %d does not run under its file: %v", name, start, err)
			}
		}
	}
}

func TestADroppedAdmissionIsKnownWithoutTheStoredChain(t *testing.T) {
	a, successor := rostertest.New(3, 1), keyOf(9)
	takeover := roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{rostertest.Public(successor)}}
	admit, other := admission("x", 1), admission("y", 2)
	admitted, taken := after(a.Roster, a.Steward, admit), after(a.Roster, successor, takeover)
	retired := after(admitted, successor, takeover)
	for name, c := range map[string]struct {
		held, next *roster.Roster
		dropped    bool
	}{
		"a takeover from before it":         {admitted, taken, true},
		"that, with a second admission":     {admitted, after(taken, successor, admit), true},
		"a side that is given up":           {retired, after(a.Roster, a.Steward, other), true},
		"a takeover from after it":          {admitted, retired, false},
		"an earlier file":                   {retired, a.Roster, false},
		"a step signed again after another": {admitted, after(after(a.Roster, a.Steward, other), a.Steward, admit), false},
		"a new charter":                     {admitted, rostertest.New(3, 2).Roster, false},
	} {
		disk := vfs.NewMem()
		for i, r := range []*roster.Roster{c.held, c.next, c.next} {
			chain := must(roster.OpenChain(disk, r.File()))
			if err := chain.NoteHeld(); err != nil || chain.Dropped(admit.Key) != (c.dropped && i > 0) {
				t.Errorf("%s: at start %d Dropped is %v: %v", name, i, chain.Dropped(admit.Key), err)
			}
		}
	}
}
