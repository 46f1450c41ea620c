package roster_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestAMirrorIsAMachineAndNoMember(t *testing.T) {
	a := rostertest.New(2, 1)
	key := rostertest.Public(a.MirrorKey("a0001", 0))
	founders := a.Founders()
	founders[1].Mirror = roster.Mirror{Key: key, Addr: "spare:1"}
	charter, err := roster.Charter{Stewards: a.Roster.Stewards, Founders: founders}.Sign(a.Steward)
	if err != nil {
		t.Fatal(err)
	}
	founded, _ := roster.ParseFile(roster.EncodeFile(charter))
	a.Step(roster.Step{Action: roster.SetMirror, Archive: "a0001", Key: key, Addr: "spare:1"})

	for _, r := range []*roster.Roster{founded, a.Roster} {
		id, known := r.MachineOf(key)
		machine, _ := r.Machine(id)
		if _, member := r.ByKey(key); !known || member || len(r.Members) != 2 || id != r.Members[1].ID.Machine(1) || machine.Addr() != "spare:1" {
			t.Errorf("roster %d has the mirror as %d at %q", r.Number, id, machine.Addrs)
		}
	}
	for name, step := range map[string]roster.Step{
		"a node's key":         {Action: roster.SetMirror, Archive: "a0000", Key: founders[1].Key, Addr: "h:1"},
		"another mirror's key": {Action: roster.SetMirror, Archive: "a0000", Key: key, Addr: "h:1"},
		"a short key":          {Action: roster.SetMirror, Archive: "a0000", Key: ed25519.PublicKey("k"), Addr: "h:1"},
		"no address":           {Action: roster.SetMirror, Archive: "a0001", Key: key},
		"nothing to remove":    {Action: roster.SetMirror, Archive: "a0000"},
		"a mirror as a node":   {Action: roster.Admit, Archive: "new", Key: key, Addr: "h:1"},
	} {
		if _, err := step.Sign(a.Steward, a.Roster); err == nil {
			t.Errorf("a step with %s was signed", name)
		}
	}
	a.Step(roster.Step{Action: roster.SetMirror, Archive: "a0001"})
	if _, known := a.Roster.MachineOf(key); known || !a.Roster.Members[1].EverMirrored {
		t.Errorf("after its removal the member is %+v", a.Roster.Members[1])
	}
}

func TestAStepLeavesTheMachinesOfEarlierRostersAlone(t *testing.T) {
	a := rostertest.NewAt([]string{"node:1"}, 1)
	rosters := []*roster.Roster{a.Roster}
	for _, step := range []roster.Step{
		{Action: roster.SetMirror, Key: rostertest.Public(a.MirrorKey("a0000", 0)), Addr: "spare:1"},
		{Action: roster.Move, Addr: "node:2"},
		{Action: roster.SetMirror, Key: rostertest.Public(a.MirrorKey("a0000", 1)), Addr: "spare:2"},
		{Action: roster.SetMirror},
	} {
		step.Archive = "a0000"
		a.Step(step)
		rosters = append(rosters, a.Roster)
	}
	for i, want := range [][]string{{"node:1"}, {"node:1", "spare:1"}, {"node:2", "spare:1"}, {"node:2", "spare:2"}, {"node:2"}} {
		var addrs []string
		for _, machine := range rosters[i].Members[0].Machines {
			addrs = append(addrs, machine.Addrs...)
		}
		if !slices.Equal(addrs, want) {
			t.Errorf("roster %d has machines at %v, want %v", i+1, addrs, want)
		}
	}
}
