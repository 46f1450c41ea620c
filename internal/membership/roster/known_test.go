package roster_test

import (
	"testing"

	"tidewater/internal/membership/roster/rostertest"
)

// Whichever of two admissions under one name has settled, its members get the same entries. In one case it is left out.
func TestKnownMergeThatLeavesOutASettledNamesake(t *testing.T) {
	a := rostertest.New(3, 1)
	leftOut := 0
	for settled := range 2 {
		own := admission("x", settled)
		side := after(a.Roster, a.Steward, own)
		merged := must(side.With(after(a.Roster, a.Steward, admission("x", 1-settled)).Entries(1)...))
		if m, _ := merged.ByArchive("x"); !m.Namesake {
			t.Errorf("the member that stays is %+v", m)
		} else if !m.Key.Equal(own.Key) {
			leftOut++
		}
	}
	if leftOut == 0 {
		t.Fatal("the settled member stays, so docs/known-issues.md should not say that it may not")
	}
	t.Log("fails as expected")
}
