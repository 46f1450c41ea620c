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
