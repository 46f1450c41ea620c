package planner

import (
	"slices"
	"testing"
)

// expectFailure ends the test of a known bug, which fails once the bug no longer shows.
func expectFailure(t *testing.T, right bool, format string, args ...any) {
	t.Helper()
	if right {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of the README's known issues")
	}
	t.Logf("fails as expected: "+format, args...)
}

func TestTheWeightsAreExactAmongManyBystanders(t *testing.T) {
	w, req := uneven(t, 2, 3*sampleSize)
	r, _ := w.search(req)
	want := w.oneIndex(req, r)
	expectFailure(t, slices.Equal(r.Weights.IDF, want.IDF), "a sample gives %v, and one index %v", r.Weights, want)
}
