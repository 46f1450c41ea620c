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
