package sim

import (
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

func TestOtherMembersClocksNeitherEndAnEmbargoNorBringOneBack(t *testing.T) {
	for members := 3; members <= 4; members++ {
		for want, sign := range []time.Duration{1, -1} {
			w := startedWorld(members, false)
			owner := w.Nodes[2]
			embargoFor(t, owner, sign*aYear)
			w.Nodes[0].Skew, w.Nodes[1].Skew = 2*sign*aYear, 2*sign*aYear
			w.Advance(10 * time.Second)
			owner.Write(putWith("memo", record.VisibilityProperty, property.Members))
			w.Advance(time.Minute)
			if s := findNests(owner, false); len(s.Hits) != want && (members > 3 || !s.lacks(owner.Archive)) {
				t.Errorf("among %d, with an embargo of %d year: %v", members, sign, s)
			}
		}
	}
}

func TestALoneNodeWhoseClockGoesBackPastAnEmbargoDoesNotAnswer(t *testing.T) {
	for ended, answers := range map[time.Duration]bool{aYear: false, 3 * aYear: true} {
		w := startedWorld(1, false)
		n := w.Nodes[0]
		n.Write(putWith("later", record.EmbargoProperty, record.Time(epoch+aYear.Microseconds())))
		embargoFor(t, n, -ended)
		n.Skew = -2 * aYear
		w.Advance(time.Minute)
		if s := findNests(n, false); s.lacks(n.Archive) == answers || answers != (len(s.Hits) == 1) {
			t.Errorf("with an embargo that ended %v ago: %v", ended, s)
		}
		n.Skew = 0
		if s := findNests(n, false); len(s.Hits) != 1 {
			t.Errorf("once the clock is right: %v", s)
		}
	}
}

// This is expected to fail, as the README says.
func TestKnownLoneStartWithASlowClock(t *testing.T) {
	w := startedWorld(1, false)
	n := w.Nodes[0]
	n.Write(putWith("later", record.EmbargoProperty, record.Time(epoch+aYear.Microseconds())))
	embargoFor(t, n, -time.Hour)
	n.Stop()
	n.Skew, w.leastSkew = -2*time.Hour, -2*time.Hour
	n.Start()
	w.Advance(time.Minute)
	if s := findNests(n, false); len(s.Hits) == 1 || s.lacks(n.Archive) {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of the README")
	}
	t.Log("fails as expected: an embargo that has ended holds again")
}
