package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestLittleMemoryMakesSmallerMerges(t *testing.T) {
	l := smallLimits
	l.segment = 2000
	for memory, most := range map[int64]int{0: l.segment, 8 * mergeMemory: l.segment, mergeMemory / 4: l.segment / 4} {
		r := rand.New(rand.NewPCG(1, 0))
		s, err := open(Config{FS: vfs.NewMem(), Archive: "a"}, l.within(memory))
		must(t, err)
		for i := range 50 {
			_, err := s.Apply(upserts(r, fmt.Sprint(i, "-"), 50))
			must(t, err)
			settle(t, s)
		}
		largest := 0
		for _, seg := range s.current.Load().lineup.segments {
			largest = max(largest, seg.Len())
		}
		if largest > most || largest <= most/2 || s.Stats().Records != 2500 {
			t.Errorf("with %d bytes the largest segment has %d records: %+v", memory, largest, s.Stats())
		}
	}
}

// This is expected to fail.
func TestKnownRewriteOfASegmentFromMoreMemory(t *testing.T) {
	disk, s, _ := withLargeSegment(t, rand.New(rand.NewPCG(1, 0)))
	l := s.limits
	l.segment = 4000
	must(t, s.Close())
	s, err := open(Config{FS: disk, Archive: "a"}, l.within(mergeMemory/4))
	must(t, err)
	must(t, s.Purge(0, func() bool { return false }))
	if s.Stats().Segments > 1 {
		t.Fatal("this known bug no longer shows: make it an ordinary test")
	}
	t.Log("fails as expected: one merge took three times its share")
}
