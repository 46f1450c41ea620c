package planner

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/transport/admission"
)

func TestKnownAHaltingPlannerGivesUpMembersThatAnswerInTime(t *testing.T) {
	w := newWorld(t, 8, 1)
	for m, o := range w.owners[1:] {
		o.link.RTT = 500 * ms
		w.planner.cfg.Admission.Heard(w.now.Mono, wire.NodeID(1+m), admission.Report{})
	}
	if r, _ := w.search(w.request("kelp", 5)); len(r.Coverage.Missing) > 0 {
		t.Fatalf("a sound planner lacks %+v", r.Coverage.Missing)
	}
	w.owners[0].link.Halting, w.owners[0].link.UsualWaitMS = true, 100
	r, _ := w.search(w.request("kelp", 5))
	expectFailure(t, len(r.Coverage.Missing) == 0, "%d members are missing", len(r.Coverage.Missing))
}
