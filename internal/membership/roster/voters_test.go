package roster_test

import (
	"slices"
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestMarksCountOnlyBesideThreeFullTimeMembers(t *testing.T) {
	a := rostertest.New(4, 1)
	a.Refound(func(i int) bool { return i >= 2 })
	var voters []int
	for _, step := range []func(){
		func() {},
		func() { a.AdmitAs("server:1", false) },
		func() { a.AdmitAs("office:1", true) },
		func() { a.Step(roster.Step{Action: roster.MakeFullTime, Archive: "a0005"}) },
		func() { a.Step(roster.Step{Action: roster.MakePartTime, Archive: "a0000"}) },
		func() { a.Step(roster.Step{Action: roster.Remove, Archive: "a0001"}) },
	} {
		step()
		r, err := roster.ParseFile(a.Seed)
		if err != nil {
			t.Fatal(err)
		}
		voters = append(voters, r.Voters())
	}
	if want := []int{4, 3, 3, 4, 3, 5}; !slices.Equal(voters, want) {
		t.Errorf("the rosters have %v voters, want %v", voters, want)
	}
}

func TestOnlyAMemberThatWasAloneIsMadeOrdinaryAndOnlyAmongThree(t *testing.T) {
	a := rostertest.New(1, 1)
	allowed := func(archive string) bool {
		_, err := roster.Step{Action: roster.MakeOrdinary, Archive: archive}.Sign(a.Steward, a.Roster)
		return err == nil
	}
	if a.Admit("second:1"); allowed("a0000") {
		t.Error("a founder was made ordinary beside one other")
	}
	if a.Admit("third:1"); allowed("a0001") || !allowed("a0000") {
		t.Fatal("among three, the step must be allowed for the founder alone")
	}
	if a.Step(roster.Step{Action: roster.MakeOrdinary, Archive: "a0000"}); a.Roster.Members[0].OnceAlone {
		t.Error("the founder still counts as once alone")
	}
}
