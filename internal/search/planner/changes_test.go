package planner

import (
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/changes"
)

func TestAnUnnumberedCursorReadsANewcomerFromItsStartUnlessThatWasContested(t *testing.T) {
	a, other := rostertest.New(3, 1), rostertest.New(3, 1)
	a.Admit("x:1")
	since := Since{Cursor: changes.Cursor{Places: make([]changes.Place, a.Roster.Slots())}}
	if a.Admit("y:1"); !since.Under(a.Roster).Cursor.Of(4).IsStart() {
		t.Error("a plain newcomer is not read from its start")
	}
	other.Step(roster.Step{Action: roster.Admit, Archive: "z", Key: rostertest.Public(other.MirrorKey("z", 0)), Addr: "z:1"})
	a.Merge(other.Roster)
	a.Admit("w:1")
	if c := since.Under(a.Roster).Cursor; c.Of(5).IsStart() || !c.Of(6).IsStart() {
		t.Errorf("after a merge and a later admission: %+v", c.Places)
	}
}

// This is expected to fail, as docs/known-issues.md says. From such a place an archive names the records that it hid earlier.
func TestKnownCursorThatIsToldOfEarlierHidingsAfterANodeThatLagged(t *testing.T) {
	a := rostertest.New(3, 1)
	a.Admit("x:1")
	lagging := a.Roster
	a.Admit("y:1")
	cursor := Since{}.Under(a.Roster).Cursor
	if place := (Since{Cursor: cursor}).Under(lagging).Cursor.Of(4); place.IsStart() || place.IsUnknown() {
		t.Fatal("this known bug no longer shows: make it an ordinary test")
	}
}
