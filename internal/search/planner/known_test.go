package planner

import (
	"testing"

	"tidewater/internal/transport/ask"
)

// expectFailure ends the test of a known bug, which fails once the bug no longer shows.
func expectFailure(t *testing.T, right bool, format string, args ...any) {
	t.Helper()
	if right {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Logf("fails as expected: "+format, args...)
}

func TestFalseStatisticsCannotHalveAWeight(t *testing.T) {
	w, req := uneven(t, 3, 1)
	honest, _ := w.search(req)
	w.owners[3].alter = func(op ask.Op, r *ask.Reply) {
		if op == ask.OpStats { // as it would truthfully say after a bulk that its manifest does not have yet
			r.Payload = (&ask.Stats{Records: 1e6, Words: 1e7, Holding: []int64{1e6, 0}, Seq: 1e3}).Append(nil)
		}
	}
	r, _ := w.search(req)
	was, is := honest.Weights.IDF[0]/honest.Weights.IDF[1], r.Weights.IDF[0]/r.Weights.IDF[1]
	expectFailure(t, is > was/2, "the first word weighs %v of the second, and did %v", is, was)
}
