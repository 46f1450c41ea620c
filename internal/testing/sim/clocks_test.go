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

// This is expected to fail, as docs/known-issues.md says.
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
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected: an embargo that has ended holds again")
}

// A hypervisor stops both of the planner's clocks, and a search comes before any news.
func TestAPlannerWhoseClocksStoodStillRulesNobodyOutByOldBeats(t *testing.T) {
	const stood = time.Minute
	w := startedWorld(7, false)
	planner, owner := w.Nodes[0], w.Nodes[1]
	w.Advance(20 * time.Second)
	w.Cut(w.Nodes[1:], w.Nodes[:1])
	planner.Pause()
	owner.Write(putWith("r", "colour", "red"))
	w.Advance(stood)
	planner.process.started, planner.Skew = planner.process.started+stood, -stood
	w.Heal()
	planner.Resume()
	if s := findNests(planner, false); len(s.Hits) == 0 && (!s.Coverage.RosterInDoubt || !s.lacks(owner.Archive)) {
		t.Error(s)
	}
	w.Advance(20 * time.Second)
	if s := findNests(planner, false); len(s.Hits) != 1 || s.Coverage.RosterInDoubt || w.Err() != nil {
		t.Error(s, w.Err())
	}
}

// This is expected to fail, as docs/known-issues.md says. The mirror has written meanwhile, and the node still counts on its lease.
func TestKnownLeaseOfAMachineWhoseClocksStoodStill(t *testing.T) {
	w := NewMirrored(1, 7, func(i int) bool { return i == 0 })
	for _, n := range w.Machines() {
		n.Start()
	}
	w.AwaitReady(time.Minute)
	w.Advance(20 * time.Second)
	node, since := w.Nodes[0], w.now
	w.Cut(w.Machines(), w.Nodes[:1])
	node.Pause()
	w.Advance(20 * time.Second)
	node.Mirror.Write(putWith("r", "colour", "red"))
	w.Advance(time.Minute)
	node.process.started, node.Skew = node.process.started+w.now-since, since-w.now
	w.Heal()
	node.Resume()
	if s := findNests(node, false); len(s.Hits) == 1 || s.lacks(node.Archive) {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected:", w.Err())
}

func TestALoneNodeTakesBackAClockThatIsAheadAtItsStart(t *testing.T) {
	w := startedWorld(1, false)
	n := w.Nodes[0]
	n.Skew, w.mostSkew = time.Hour, time.Hour
	n.Write(putWith("nest", record.VisibilityProperty, property.Members))
	w.Advance(time.Second)
	n.Stop()
	n.Skew = 0
	n.Start()
	if !w.AwaitReady(30*time.Second) || w.Err() != nil {
		t.Error(n.process.Ready(), w.Err())
	}
}
