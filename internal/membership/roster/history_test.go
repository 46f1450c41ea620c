package roster_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyOf(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n))
}

func admission(archive string, key int) roster.Step {
	return roster.Step{Action: roster.Admit, Archive: archive, Key: rostertest.Public(keyOf(key)), Addr: "h:1"}
}

func after(r *roster.Roster, steward ed25519.PrivateKey, s roster.Step) *roster.Roster {
	return must(roster.ParseFile(append(r.File(), roster.EncodeFile(must(s.Sign(steward, r)))...)))
}

func TestARosterFollowsFromItsEntriesInAnyOrder(t *testing.T) {
	for seed := range uint64(30) {
		a, rng := rostertest.New(3, seed), rand.New(rand.NewPCG(seed, 0))
		books := []*roster.Roster{a.Roster, a.Roster, a.Roster}
		for i := range 16 {
			at := rng.IntN(len(books))
			r := books[at]
			if rng.IntN(3) == 0 {
				books[at] = must(r.With(books[rng.IntN(len(books))].Entries(1)...))
				continue
			}
			step := admission(fmt.Sprint("new", rng.IntN(4)), i)
			if rng.IntN(2) == 0 {
				actions := []roster.Action{roster.Move, roster.Remove, roster.ResetWitnesses}
				step = roster.Step{Action: actions[rng.IntN(3)], Archive: r.Members[rng.IntN(len(r.Members))].Archive, Addr: fmt.Sprint("h:", i+1)}
			}
			if entry, err := step.Sign(a.Steward, r); err == nil {
				books[at] = must(r.With(entry))
			}
		}
		var first *roster.Roster
		for range 4 {
			r := a.Roster
			for _, i := range rng.Perm(len(books)) {
				r = must(r.With(books[i].Entries(1)...))
			}
			if first == nil {
				first = must(roster.ParseFile(r.File()))
			}
			if r.Version() != first.Version() || !reflect.DeepEqual(r.Members, first.Members) || r.Forks() != first.Forks() {
				t.Fatalf("seed %d: one order gives %+v, and another %+v", seed, r.Members, first.Members)
			}
		}
	}
}

func TestTheLongerBranchKeepsItsIDs(t *testing.T) {
	a := rostertest.New(2, 1)
	long := after(after(a.Roster, a.Steward, admission("x", 1)), a.Steward, admission("z", 2))
	short := after(a.Roster, a.Steward, admission("y", 3))
	merged := must(short.With(long.Entries(1)...))
	if !long.Rivals(short.Version()) || merged.Number != 4 || len(merged.Members) != 5 || merged.Forks() != 1 {
		t.Errorf("the merged roster %d has %+v", merged.Number, merged.Members)
	}
	if !merged.Keeps(long) || merged.Keeps(short) || !merged.Includes(long.Version()) || merged.Includes(short.Version()) {
		t.Errorf("the merged roster has %+v", merged.Members)
	}
}

func TestAMergedStepNeverStrikesANamesake(t *testing.T) {
	a := rostertest.New(2, 1)
	remove := roster.Step{Action: roster.Remove, Archive: "a0001"}
	renewed := after(after(a.Roster, a.Steward, remove), a.Steward, admission("a0001", 1))
	remove.Addr = "signed apart"
	merged := must(renewed.With(must(remove.Sign(a.Steward, a.Roster))))
	if _, ok := merged.ByArchive("a0001"); !ok || len(merged.Skipped) != 1 {
		t.Errorf("members %+v, skipped %v", merged.Members, merged.Skipped)
	}
}

func TestAStepHoldsInOneAllianceOnly(t *testing.T) {
	a := rostertest.New(2, 1)
	charter := roster.Charter{Name: "another", Stewards: a.Roster.Stewards, Founders: a.Founders()}
	other := must(roster.ParseFile(roster.EncodeFile(must(charter.Sign(a.Steward)))))
	if r, err := other.With(a.Admit("h:1")); err == nil || r != other {
		t.Errorf("the same steward's step for another alliance gave roster %d, %v", r.Number, err)
	}
}

func TestARetiredKeySignsNothingMore(t *testing.T) {
	a, successor := rostertest.New(2, 1), keyOf(9)
	retire := roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{rostertest.Public(successor)}}
	r := must(a.Roster.With(must(retire.Sign(a.Steward, a.Roster))))
	if _, err := admission("x", 1).Sign(a.Steward, r); !errors.Is(err, roster.ErrForged) {
		t.Errorf("a later step: %v", err)
	}
	for _, step := range []roster.Step{admission("x", 1), {Action: roster.SetStewards, Stewards: a.Roster.Stewards}} {
		if next, err := r.With(must(step.Sign(a.Steward, a.Roster))); next != r || !errors.Is(err, roster.ErrFork) {
			t.Errorf("a step that names an earlier parent: %v", err)
		}
	}
	must(r.With(must(admission("x", 1).Sign(successor, r))))
}

func TestOnlyAnOperatorAcceptsATakeover(t *testing.T) {
	a, successor, disk := rostertest.New(2, 1), keyOf(9), vfs.NewMem()
	chain, honest := a.Chain(disk), a.Roster
	taken := after(honest, successor, roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{rostertest.Public(successor)}})
	if _, err := chain.Extend(taken.Entries(1)...); !errors.Is(err, roster.ErrForged) || !strings.Contains(err.Error(), "copy the new steward's") {
		t.Errorf("from the network: %v", err)
	}

	thief := [][]byte{a.Admit("thief:1"), a.Step(roster.Step{Action: roster.Remove, Archive: "a0001"})}
	must(chain.Extend(thief...))
	chain = must(roster.OpenChain(disk, taken.File()))
	if _, err := chain.Extend(thief...); !errors.Is(err, roster.ErrFork) || !reflect.DeepEqual(chain.Current().Members, honest.Members) {
		t.Errorf("after the takeover the members are %+v, and the thief's steps give %v", chain.Current().Members, err)
	}

	// Once it is stored, an older roster file does not undo it.
	must(chain.Extend(must(admission("x", 1).Sign(successor, taken))))
	if r := must(roster.OpenChain(disk, a.Seed)).Current(); r.Version() != chain.Current().Version() {
		t.Errorf("with the thief's file the members are %+v", r.Members)
	}
}

func TestAnOperatorMayGiveUpAChangeOfStewardsForTheOtherSideOfAFork(t *testing.T) {
	a, disk := rostertest.New(3, 1), vfs.NewMem()
	keeps := roster.Step{Action: roster.SetStewards, Stewards: a.Roster.Stewards}
	must(a.Chain(disk).Extend(must(keeps.Sign(a.Steward, a.Roster))))
	a.Admit("h:1")
	if r := must(roster.OpenChain(disk, a.Roster.File())).Current(); r.Version() != a.Roster.Version() {
		t.Errorf("with the other side's file the members are %+v", r.Members)
	}
}

// BenchmarkMerge takes a stale step into a roster of 1,000 that has 500 later ones, and the reverse.
func BenchmarkMerge(b *testing.B) {
	a := rostertest.New(500, 1)
	short := after(a.Roster, a.Steward, admission("stale", 1))
	for range 500 {
		a.Admit("h:1")
	}
	for name, sides := range map[string][2]*roster.Roster{"long": {a.Roster, short}, "short": {short, a.Roster}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(sides[0].With(sides[1].Entries(1)...))
			}
		})
	}
}
