package planner

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/record"
)

// expectFailure ends the test of a known bug, which fails once the bug no longer shows.
func expectFailure(t *testing.T, right bool, format string, args ...any) {
	t.Helper()
	if right {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of the README's known issues")
	}
	t.Logf("fails as expected: "+format, args...)
}

func TestTheBucketsShownAreTheLargest(t *testing.T) {
	w := newWorld(t, 3, 1)
	for m, o := range w.owners {
		for i := range 2*bucket.MaxTags + 1 { // two records for each keyword of its own, and one for the keyword of all
			w.add(m, fmt.Sprint(i), 0, "dune")
			o.records[i].Tags = []string{record.KeywordTerm(fmt.Sprint(m, "-", i/2))}
		}
		o.records[2*bucket.MaxTags].Tags[0] = record.KeywordTerm("shared")
	}
	w.publish()
	req := w.request("dune", 0)
	req.Aggregate, req.Page.Groupings = true, []bucket.Grouping{{Kind: bucket.Keyword, Limit: 1}}
	got := w.aggregate(req).Counts.Tables[0].Buckets[0]
	expectFailure(t, got.Key.Text == "shared", "the bucket shown is %v, and another has 3", got)
}

func TestTheWeightsAreExactAmongManyBystanders(t *testing.T) {
	w, req := uneven(t, 2, 3*sampleSize)
	r, _ := w.search(req)
	want := w.oneIndex(req, r)
	expectFailure(t, slices.Equal(r.Weights.IDF, want.IDF), "a sample gives %v, and one index %v", r.Weights, want)
}
