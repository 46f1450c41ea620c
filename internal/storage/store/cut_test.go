package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
)

// overlapping returns a store of that many full segments, each with records of every year, for which a cut is due.
func overlapping(t *testing.T, r *rand.Rand, segments int) (*vfs.Mem, *Store, *model) {
	disk, m := vfs.NewMem(), new(model)
	s := mustOpen(t, disk)
	for i := range segments {
		m.apply(t, s, upserts(r, fmt.Sprint("r", strings.Repeat("-", i)), 150))
		must(t, s.freeze())
		must(t, s.flush())
	}
	return disk, s, m
}

// depth returns how many segments cover the middle of the average one.
func depth(s *Store) float64 {
	segments, covers := s.current.Load().lineup.segments, 0
	regions := s.cutter.regions(s.current.Load())
	keys := func(seg *segment) []uint64 {
		b, _ := seg.Bounds()
		return regions.Keys(b)
	}
	for _, a := range segments {
		middle := keys(a)[len(keys(a))/2]
		for _, b := range segments {
			if marks := keys(b); marks[0] <= middle && middle <= marks[len(marks)-1] {
				covers++
			}
		}
	}
	return float64(covers) / float64(len(segments))
}

func TestCutsLeaveLittleOverlapForFewRewrites(t *testing.T) {
	for _, segments := range []int{4, 6} {
		_, s, m := overlapping(t, rand.New(rand.NewPCG(1, 0)), segments)
		settle(t, s)
		if wantState(t, s, *m); depth(s) != 1 || s.Stats().MergedRecords != uint64(len(m.bodies)) {
			t.Errorf("%d segments: depth %v, %+v", segments, depth(s), s.Stats())
		}
	}
	r, s := rand.New(rand.NewPCG(2, 0)), mustOpen(t, vfs.NewMem())
	for i := range 70 {
		_, err := s.Apply(upserts(r, fmt.Sprint(i, "-"), 150))
		must(t, err)
		settle(t, s)
	}
	if stats := s.Stats(); depth(s) > 4 || stats.MergedRecords > 6*uint64(stats.Records) {
		t.Errorf("as the store grew: depth %v, %+v", depth(s), stats)
	}
}

// Writes go on between the steps of a cut. The power fails before every step of I/O, and some steps fail.
func TestACutLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		r := rand.New(rand.NewPCG(seed, 0))
		disk, s, m := overlapping(t, r, 5)
		for more := true; more; {
			disk.SetHook(func(vfs.Op, string) error {
				crashed := mustOpen(t, disk.Crash(r.Uint64()))
				wantState(t, crashed, *m)
				if seed > 1 && r.IntN(30) == 0 {
					return syscall.EIO
				}
				return nil
			})
			var err error
			more, err = s.Maintain()
			disk.SetHook(nil)
			if more = more || err != nil; s.cutter.cutting != nil {
				m.apply(t, s, randomBatch(r))
			}
			wantState(t, s, *m)
		}
		if s.Stats().MergedRecords < 700 {
			t.Errorf("seed %d: no cut: %+v", seed, s.Stats())
		}
	}
}

// A merge that is slow must not keep on the disk what others replace meanwhile.
func TestAClaimHoldsOnlyWhatItReads(t *testing.T) {
	_, s, _ := overlapping(t, rand.New(rand.NewPCG(4, 0)), 3)
	segments := slices.Clone(s.current.Load().lineup.segments)
	s.turn.lock()
	c := s.rewriter.claimLocked([]int{0})
	s.turn.unlock()
	defer c.release()
	_, err := s.rewriter.mergeOne(func(_ *Snapshot, part int) bool { return part == 2 })
	if must(t, err); segments[2].refs.Load() != 0 {
		t.Error("the replaced segment is still held")
	}
}

func segmentFiles(disk *vfs.Mem) int {
	return len(slices.DeleteFunc(disk.Names(), func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) }))
}

func TestACutNeverFillsTheDisk(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 0))
	disk, s, m := overlapping(t, r, 4)
	disk.SetCapacity(disk.Used() + s.SegmentBytes())
	if settle(t, s); s.Stats().Merges > 0 {
		t.Fatal("a cut began with no room to spare")
	}
	disk.SetCapacity(0)
	for segmentFiles(disk) < 6 {
		_, err := s.Maintain()
		must(t, err)
	}
	m.apply(t, s, upserts(r, "more", 20))
	disk.SetCapacity(disk.Used())
	if _, err := s.Maintain(); err == nil || segmentFiles(disk) != 5 {
		t.Errorf("a full disk keeps the pieces of a cut: %v, %v", err, disk.Names())
	}
	disk.SetCapacity(0)
	settle(t, s)
	wantState(t, s, *m)
}

func TestLongMergesTakeIdleCoresAndOneNeverGivesWay(t *testing.T) {
	var pauses atomic.Int64
	disk, s, _ := overlapping(t, rand.New(rand.NewPCG(5, 0)), 1)
	s.cfg.Spare = Spare{Merges: 2, GiveWay: func() { pauses.Add(1) }}
	var stops []func() bool
	var ends []func()
	for s.long.mayStartLocked() {
		stop, done := s.long.beginLocked()
		stops, ends = append(stops, stop), append(ends, done)
	}
	disk.SetCapacity(disk.Used() + 3*s.SegmentBytes())
	for _, want := range []int64{2, 1, 0} {
		if s.long.mayStartLocked() != (want == 0) {
			t.Errorf("beside %d merges, the disk's room is misjudged", len(stops))
		}
		pauses.Store(0)
		for _, stop := range stops {
			stop()
		}
		if pauses.Load() != want {
			t.Errorf("of %d merges, %d gave way", len(stops), pauses.Load())
		}
		ends[0]()
		stops, ends = stops[1:], ends[1:]
	}
}
