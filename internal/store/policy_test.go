package store

import (
	"cmp"
	"slices"
	"testing"
)

// simulate adds segments of one size under the merge policy, and returns how often
// a record was rewritten and the mean number of segments while the archive last doubled.
func simulate(factor float64, step, records int) (rewrites, segments float64) {
	var idle []candidate
	var rewritten, samples int
	for n := step; n <= records; n += step {
		idle = append(idle, candidate{live: step})
		for {
			slices.SortFunc(idle, func(a, b candidate) int { return cmp.Compare(a.live, b.live) })
			chosen := standardLimits.tier(idle, standardLimits.segment, factor)
			if len(chosen) == 0 {
				break
			}
			rewritten += total(chosen)
			idle = append(idle[len(chosen):], candidate{live: total(chosen)})
		}
		if n > records/2 {
			segments += float64(len(idle))
			samples++
		}
	}
	return float64(rewritten) / float64(records), segments / float64(samples)
}

func TestTidyLeavesFewSegments(t *testing.T) {
	rewrites, segments := simulate(tidyGrowth, 1000, 1_000_000)
	if rewrites > 15 || segments > 4 {
		t.Errorf("tidied after every flush: %.1f rewrites, %.1f segments", rewrites, segments)
	}
	t.Log(rewrites, segments)
}

// With -v this prints the trade between rewriting and segments for other factors.
func TestMergePolicyKeepsRewritesAndSegmentsFew(t *testing.T) {
	for _, c := range []struct {
		step, records      int
		rewrites, segments float64
	}{
		{1000, 100_000, 3, 10},
		{10_000, 5_000_000, 4, 12},
		{1000, 50_000_000, 5, 32},
		{10_000, 50_000_000, 4, 32},
	} {
		for _, factor := range []float64{2, 4, growth, 8, 12} {
			rewrites, segments := simulate(factor, c.step, c.records)
			t.Logf("%d by %d, growth %v: %.1f rewrites, %.1f segments", c.records, c.step, factor, rewrites, segments)
			if factor == growth && (rewrites > c.rewrites || segments > c.segments) {
				t.Errorf("want at most %v rewrites and %v segments", c.rewrites, c.segments)
			}
		}
	}
}
