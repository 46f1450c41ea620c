package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
)

// The judge is given a page from which the archive with the newest record is left out as outranked.
func TestTheJudgeCatchesAWronglyOutrankedArchive(t *testing.T) {
	for _, silent := range []bool{false, true} {
		w := New(1, 6)
		for _, n := range w.Nodes {
			n.Start()
		}
		if !w.AwaitReady(time.Minute) {
			t.Fatal(w.Err())
		}
		for i, n := range w.Nodes {
			n.Write(Put("r", "survey", nil, i))
		}
		w.Advance(5 * time.Second)
		newest, req := w.Nodes[5], Ask("survey", nil, 0)
		if silent {
			newest.Kill()
			w.Advance(time.Minute)
		}
		req.Page.Limit, req.Archives.Except = 2, []string{newest.Archive}
		s := w.Nodes[0].Search(req, nil)
		if w.Await(time.Second, func() bool { return s.Done }); w.Err() != nil || s.Coverage.Status != coverage.Complete {
			t.Fatal(s, w.Err())
		}

		c := &s.Coverage
		s.request.Archives.Except, c.Eligible, c.Outranked = nil, c.Eligible+1, c.Outranked+1
		c.EligibleArchives, c.OutrankedArchives = append(c.EligibleArchives, newest.Archive), slices.Concat(c.OutrankedArchives, []string{newest.Archive})
		if s.judge(w.Nodes[0].process); w.Err() == nil || !strings.Contains(w.Err().Error(), newest.Archive+"/r is left out") {
			t.Errorf("silent: %v; the judge says %v", silent, w.Err())
		}
	}
}

// The judge is told that no witness holds a start or a write, as a product that had stored neither would tell it.
func TestTheJudgeDoesNotTakeTheWitnessesWordForALoss(t *testing.T) {
	for _, size := range []string{"2", "3", "5", "7"} {
		s := tell(t, "found size="+size+"; restart n0; write n0 id=a text=erosion")
		n := s.Nodes[0]
		for name, traces := range map[string]*traces{"start": &n.start, "write": &s.unheard.traces} {
			if clear(traces.holders); traces.hidden(n.process) {
				t.Errorf("among %s, one rollback would excuse the loss of a %s", size, name)
			}
		}
	}
}

func TestOnlyAFaultExcusesAWitnessFromAWrite(t *testing.T) {
	for faults, want := range map[string]int{"advance by=1s": 6, "kill n1": 5, "cut n0 / n1 n2": 4, "pause n1; cut n0 / n2; heal": 4} {
		s := tell(t, "found size=7; advance by=5s; "+faults)
		var traces traces
		if traces.look(s.Nodes[0].process, true, func(*process) bool { return false }); len(traces.holders) != want {
			t.Errorf("after %q, %d witnesses are held to a write", faults, len(traces.holders))
		}
	}
}

// Seed 1799603086865 of TestUnpaired. The power fails at each step of a refill, and the disk is copied before the node starts again.
func TestTheJudgeKnowsThatACopyOfACutRefillMayLackIt(t *testing.T) {
	for step := 1; step <= 60; step++ {
		s := tell(t, "found size=1 mirrors=1 unpaired; wipe n0")
		n := s.Nodes[0]
		n.CrashWithin(step, func() {})
		s.play("start n0; advance by=1s; kill n0; copy n0")
		n.disk.setHook(nil)
		if s.play("start n0; advance by=1s; rollback n0; wipe m0 machine; start m0 n0; advance by=3s"); s.Err() != nil {
			t.Fatalf("step %d: %v", step, s.Err())
		}
	}
}

// Seed 1799603087534 of TestNights. A clone's original has queued two records, and has since deleted one. Then both are confirmed.
func TestTheJudgeRevivesNoQueuedRecordThatWasDeleted(t *testing.T) {
	a, b := Put("a", "erosion", nil, 1).Record, Put("b", "erosion", nil, 2).Record
	queued, deletion := &Write{values: []idValue{{"a", a}, {"b", b}}, acked: never}, &Write{values: []idValue{{"a", nil}}, acked: time.Second}
	var l ledger
	l.add(queued)
	l.add(deletion)
	l.add(&Write{values: []idValue{{"b", nil}}, acked: 2 * time.Second}) // as the clone has it
	l.addUnsettled([]*Write{queued, deletion})
	queued.acked = 3 * time.Second
	if gotA, gotB := l.possible("a", time.Minute, nil), l.possible("b", time.Minute, nil); len(gotA) != 1 || gotA[0] != nil || len(gotB) != 1 || gotB[0] != b {
		t.Errorf("a may be %v, and b %v", gotA, gotB)
	}
}

// Seed 1799603086874 of TestMixed. A reset closes a pair's register, and both disks go back to before that entry.
func TestTheJudgeKnowsOfALostClosing(t *testing.T) {
	s := tell(t, "found size=4 mirrors=1; copy n0 m0; reset n0 / n1; advance by=30s; kill n0 m0; rollback n0; rollback m0 machine; start m0 n0; advance by=30s")
	n := s.Nodes[0]
	if problem := n.process.Witness.Status().Problem; !strings.Contains(problem, "accept-loss") || n.lacksClosing() {
		t.Fatalf("the node says %q, or is excused before the model knows that both disks went back", problem)
	}
	n.lostBoth = true
	f := newFaults(s.World, newClients(s.World))
	if reason := s.poll(healLimit, 2*time.Second, func() string { f.attend(n); return s.unready() }); reason != "" || s.Err() != nil {
		t.Error(reason, s.Err())
	}
}
