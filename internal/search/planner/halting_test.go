package planner

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/admission"
)

func TestAPlannerThatHaltsByHabitWaitsForDistantMembersOnlyWhileOthersAreCalm(t *testing.T) {
	for _, c := range []struct {
		halting bool
		others  time.Duration // their lag
		want    coverage.Status
	}{{true, 0, coverage.Complete}, {false, 0, coverage.Partial}, {true, 5 * ms, coverage.Partial}} {
		w := newWorld(t, 8, 1)
		control := w.planner.cfg.Admission
		for i := range 200 {
			w.now = w.now.Add(50 * ms)
			control.Heard(w.now.Mono, wire.NodeID(1+i%7), admission.Report{Lag: c.others})
			control.SearchWaited(w.now.Mono, 0, time.Duration(one(i%6 == 1))*300*ms)
		}
		for _, o := range w.owners[1:] {
			o.link.RTT = 400 * ms
		}
		w.owners[0].link.Halting, w.owners[0].link.UsualWaitMS = c.halting, 60
		if r, _ := w.search(w.request("kelp", 5)); r.Coverage.Status != c.want {
			t.Errorf("%+v: %s", c, r.Coverage.Status)
		}
		w.owners[1].paused = true
		if _, took := w.search(w.request("kelp", 5)); took > 600*ms {
			t.Errorf("%+v: a search that cannot complete left no margin, and took %v", c, took)
		}
	}
}

func TestAHaltingMachineIsPassedOverForAFartherOne(t *testing.T) {
	w, all := copiedWorld(t, 2)
	all[0].link.RTT, all[0].link.Halting, all[1].link.RTT = 30*ms, true, 150*ms
	if w.search(w.request("kelp", 10)); all[0].asks > 0 {
		t.Error("it was asked")
	}

	w = wordy(t)
	for _, o := range w.owners[1:] {
		o.link.RTT = 100 * ms
	}
	keeper := func() string {
		r, _ := w.search(w.request("petrel", 5))
		return requestsFor(r, "probe")[0].Archive
	}
	member, _ := w.members.Roster.ByArchive(keeper())
	if w.owners[member.ID].link.RTT, w.owners[member.ID].link.Halting = 30*ms, true; keeper() == member.Archive {
		t.Error("it was probed")
	}
}
