package roster_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/testing/mutate"
)

func TestStepsSurviveACrash(t *testing.T) {
	a := rostertest.New(3, 1)
	charterOnly, disk := a.Seed, vfs.NewMem()
	chain := a.Chain(disk)
	for _, entry := range [][]byte{
		a.Step(roster.Step{Action: roster.Remove, Archive: "a0002"}),
		a.Admit("new.invalid:1"),
		a.Step(roster.Step{Action: roster.Move, Archive: "a0000", Addr: "moved.invalid:2"}),
		a.Step(roster.Step{Action: roster.ResetWitnesses, Archive: "a0001"}),
	} {
		for _, want := range []bool{true, false} {
			if grew, err := chain.Extend(entry); err != nil || grew != want {
				t.Fatalf("Extend = %v, %v; want %v", grew, err, want)
			}
		}
	}
	chain, err := roster.OpenChain(disk.Crash(1), charterOnly)
	if err != nil {
		t.Fatal(err)
	}
	r := chain.Current()
	if r.Number != 5 || r.Slots() != 4 || len(r.Members) != 3 || !bytes.Equal(chain.File(), a.Seed) {
		t.Fatalf("roster %d has %d slots and %d members", r.Number, r.Slots(), len(r.Members))
	}
	if _, ok := r.ByID(2); ok || !r.Removed(rostertest.Public(a.Keys[2])) {
		t.Error("the removed member is still there")
	}
	if m, ok := r.ByKey(rostertest.Public(a.Keys[3])); !ok || m.ID != 3 || m.Admitted != 3 {
		t.Errorf("newcomer = %+v", m)
	}
	if r.Members[0].Addr() != "moved.invalid:2" || r.Members[1].WitnessReset != 5 {
		t.Errorf("members = %+v", r.Members)
	}
	if first := r.At(1); len(first.Members) != 3 || first.Members[0].Addr() == "moved.invalid:2" || r.At(6) != nil {
		t.Errorf("roster 1 = %+v", first)
	}
}

func TestBadEntriesAreRefused(t *testing.T) {
	a, other := rostertest.New(3, 1), rostertest.New(3, 2)
	disk := vfs.NewMem()
	chain := a.Chain(disk)
	if _, err := chain.Extend(a.Admit("a.invalid:1")); err != nil {
		t.Fatal(err)
	}
	altered := bytes.Replace(a.Admit("b.invalid:1"), []byte("b.invalid"), []byte("x.invalid"), 1)
	for _, c := range []struct {
		name  string
		entry []byte
		want  error
	}{
		{"altered", altered, roster.ErrForged},
		{"another steward", other.Admit("a.invalid:1"), roster.ErrForged},
		{"too far ahead", a.Admit("c.invalid:1"), roster.ErrGap},
	} {
		if grew, err := chain.Extend(c.entry); grew || !errors.Is(err, c.want) {
			t.Errorf("%s: Extend = %v, %v; want %v", c.name, grew, err, c.want)
		}
	}
	if _, err := roster.OpenChain(disk, other.Seed); err == nil || !strings.Contains(err.Error(), "another charter") {
		t.Errorf("the roster file of another alliance: %v", err)
	}
	if _, err := roster.ParseFile(a.Seed[:len(a.Seed)-40]); err == nil {
		t.Error("a cut roster file passed for a shorter chain")
	}
}

func TestStepsThatAreNotAllowed(t *testing.T) {
	a := rostertest.New(2, 1)
	a.Step(roster.Step{Action: roster.Remove, Archive: "a0001"})
	admit := func(archive string, key ed25519.PrivateKey, addr string) roster.Step {
		return roster.Step{Action: roster.Admit, Archive: archive, Key: rostertest.Public(key), Addr: addr}
	}
	for want, step := range map[string]roster.Step{
		"cannot come back": admit("b", a.Keys[1], "h:1"),
		"already belongs":  admit("b", a.Keys[0], "h:1"),
		"already a member": admit("a0000", a.Steward, "h:1"),
		"reserved":         admit("all", a.Steward, "h:1"),
		"letters, digits":  admit("a/b", a.Steward, "h:1"),
		"HOST:PORT":        admit("b", a.Steward, "h"),
		"can reach":        {Action: roster.Move, Archive: "a0000", Addr: "0.0.0.0:1"},
		"not a member":     {Action: roster.Remove, Archive: "a0001"},
		"last member":      {Action: roster.Remove, Archive: "a0000"},
		"unknown action":   {Action: 99, Archive: "a0000"},
	} {
		if _, err := step.Sign(a.Steward, a.Roster); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzEntry(f *testing.F) {
	a := rostertest.New(2, 1)
	first := a.Roster
	charter := first.Entries(0)[0]
	step := a.Admit("h:1")
	mutate.Add(f, charter)
	mutate.Add(f, step)
	f.Fuzz(func(t *testing.T, entry []byte) {
		if next, _ := first.With(entry); next != first && !bytes.Equal(entry, step) {
			t.Error("a step that no steward signed was accepted")
		}
		if _, err := roster.ParseFile(roster.EncodeFile(entry)); err == nil && !bytes.Equal(entry, charter) {
			t.Error("a charter that no steward signed was accepted")
		}
	})
}
