package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
)

// simulate adds segments of one size under the merge policy, and returns how often
// a record was rewritten and the mean number of segments while the archive last doubled.
func simulate(factor float64, step, records int) (rewrites, segments float64) {
	var idle []candidate
	var rewritten, samples int
	for n := step; n <= records; n += step {
		idle = append(idle, candidate{size: step})
		for {
			slices.SortFunc(idle, func(a, b candidate) int { return cmp.Compare(a.size, b.size) })
			chosen := standardLimits.tier(idle, standardLimits.segment, factor)
			if len(chosen) == 0 {
				break
			}
			rewritten += totalSize(chosen)
			idle = append(idle[len(chosen):], candidate{size: totalSize(chosen)})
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

func TestOnlyALoadMergesMoreAtOnce(t *testing.T) {
	l := smallLimits
	l.segment, l.loadGrowth = 1<<20, 2*growth
	s, err := open(Config{FS: vfs.NewMem(), Archive: "a"}, l)
	must(t, err)
	r := rand.New(rand.NewPCG(1, 0))
	write := func(name string, batches, size int) {
		for i := range batches {
			_, err := s.Apply(upserts(r, fmt.Sprint(name, i, "-"), size))
			for more := true; more && err == nil; {
				more, err = s.Maintain()
			}
			must(t, err)
		}
	}
	if write("bulk", 2*growth-1, 30); s.Stats().Merges != 0 {
		t.Errorf("in a load: %+v", s.Stats())
	}
	if write("small", 12, 1); s.Stats().Merges == 0 {
		t.Errorf("once small writes have filled a buffer: %+v", s.Stats())
	}
}

func TestMergesAreCappedByBytes(t *testing.T) {
	l := smallLimits
	l.segment, l.bytes = 1<<20, 100<<10
	s, err := open(Config{FS: vfs.NewMem(), Archive: "a"}, l)
	must(t, err)
	r := rand.New(rand.NewPCG(1, 0))
	for i := range 200 {
		_, err := s.Apply(upserts(r, fmt.Sprint(i, "-"), 30))
		for more := i > 100; more && err == nil; { // at first only writers merge
			more, err = s.Tidy()
		}
		must(t, err)
	}
	s.current.Load().eachSegment(func(seg *segment) {
		if seg.Size() > l.bytes {
			t.Errorf("a segment has %d bytes", seg.Size())
		}
	})
	if stats := s.Stats(); stats.SegmentBytes < 3*l.bytes || int64(stats.Segments) > 3+2*stats.SegmentBytes/l.bytes {
		t.Errorf("%+v", stats)
	}
}
