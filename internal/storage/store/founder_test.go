package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestTheRunsOfALoadShareOneFinalBookThatTheirMergeKeeps(t *testing.T) {
	const batches, records = 6, 300
	r, s := rand.New(rand.NewPCG(3, 0)), mustOpen(t, vfs.NewMem())
	s.limits = standardLimits
	s.limits.bulk, s.limits.founding = 1, 1
	books := func() map[uint64]int {
		final := map[uint64]int{}
		s.current.Load().eachSegment(func(seg *segment) {
			if seg.HasFinalBook() {
				final[seg.BookHash()] += seg.Len()
			}
		})
		return final
	}
	new(model).apply(t, s, upserts(r, "first", 2*records))
	if final := books(); len(final) > 0 {
		t.Fatalf("one batch alone has founded %v", final)
	}
	var writers sync.WaitGroup
	for i := range batches {
		ops := upserts(r, fmt.Sprint(i, "-"), records)
		writers.Go(func() {
			if _, err := s.Apply(ops); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	ofRuns := books()
	for more := true; more; {
		var err error
		more, err = s.Tidy()
		must(t, err)
	}
	for book, docs := range ofRuns {
		if merged := books(); docs != batches*records || merged[book] != docs+2*records {
			t.Errorf("the runs have the books %v, and their merge %v", ofRuns, merged)
		}
	}
	if len(ofRuns) != 1 {
		t.Errorf("the runs have the books %v", ofRuns)
	}
}
