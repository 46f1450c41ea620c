package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
)

// A writer may find the open buffer full an instant after it found no backlog, and then
// calls freeze while an earlier buffer is still frozen. The test makes those calls itself.
func TestFreezingTwiceLosesNothing(t *testing.T) {
	for name, freezeAgain := range map[string]func(*Store){
		"as a writer does":        func(s *Store) { must(t, s.freeze()) },
		"with two buffers frozen": func(s *Store) { s.current.freezeBufferLocked() },
	} {
		t.Run(name, func(t *testing.T) {
			disk, s, m, r := dueForFlush(t)
			must(t, s.freeze())
			m.apply(t, s, upserts(r, "second", 3))
			freezeAgain(s)
			m.apply(t, s, upserts(r, "third", 3))
			for range 3 {
				must(t, s.flush())
				wantState(t, mustOpen(t, disk.Crash(r.Uint64())), m)
			}
		})
	}
}

func TestALostBufferKeepsItsLog(t *testing.T) {
	disk, s, m, r := dueForFlush(t)
	must(t, s.freeze())
	m.apply(t, s, upserts(r, "later", 3))
	next := s.current.draft() // what a bug might do
	next.parts, next.origins = slices.Delete(next.parts, 0, 1), slices.Delete(next.origins, 0, 1)
	s.current.publish(next)
	if err := s.flush(); !errors.Is(err, vfs.ErrCorrupt) {
		t.Fatalf("a flush over a gap: %v", err)
	}
	wantState(t, mustOpen(t, disk.Crash(1)), m)
}

func TestASegmentThatLacksRecordsIsNotUsed(t *testing.T) {
	disk, s, m, _ := dueForFlush(t)
	must(t, s.freeze())
	if s.current.swapLocked(s.current.draft(), []index.Part{s.current.Load().parts[0]}, nil, nil) == nil {
		t.Fatal("a buffer was replaced by nothing")
	}
	settle(t, s)
	wantState(t, mustOpen(t, disk.Crash(1)), m)
}

func TestOldLogsGoOnceSegmentsHoldThem(t *testing.T) {
	disk, s, m, _ := dueForFlush(t)
	failFlush(t, disk, s)
	s = mustOpen(t, disk)
	m.apply(t, s, upserts(rand.New(rand.NewPCG(2, 0)), "later", 3))
	settle(t, s)
	if len(s.wal.logs) != 1 {
		t.Fatalf("logs %v remain", s.wal.logs)
	}
	wantState(t, mustOpen(t, disk.Crash(1)), m)
}
