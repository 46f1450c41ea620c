package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
)

// These need two or more faults in a row, which random faults seldom give.

func failing(disk *vfs.Mem, fails func(op vfs.Op, name string) bool) {
	disk.SetHook(func(op vfs.Op, name string) error {
		if fails(op, name) {
			return syscall.EIO
		}
		return nil
	})
}

// refuseInDoubt has a batch reach the log's file, and both its sync and its removal fail.
func refuseInDoubt(t *testing.T, disk *vfs.Mem, s *Store, ops []Op) {
	failing(disk, func(op vfs.Op, name string) bool { return strings.HasSuffix(name, logSuffix) && op != vfs.OpWrite })
	if _, err := s.Apply(ops); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	disk.SetHook(nil)
}

// failFlush leaves a store that has begun a new log, and still needs the old one.
func failFlush(t *testing.T, disk *vfs.Mem, s *Store) {
	failing(disk, func(_ vfs.Op, name string) bool { return strings.HasSuffix(name, segmentSuffix) })
	if _, err := s.Maintain(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	disk.SetHook(nil)
}

func dueForFlush(t *testing.T) (*vfs.Mem, *Store, model, *rand.Rand) {
	r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	s := mustOpen(t, disk)
	var m model
	for !s.flushDue() {
		m.apply(t, s, upserts(r, "r", 3))
	}
	return disk, s, m, r
}

func TestARefusedBatchDoesNotTakeTheNextOnesPlace(t *testing.T) {
	disk, s, m, r := dueForFlush(t)
	refuseInDoubt(t, disk, s, upserts(r, "refused", 1))
	failFlush(t, disk, s)
	m.seq++ // the refused batch's number is not used again
	m.apply(t, s, upserts(r, "acknowledged", 1))
	wantState(t, mustOpen(t, disk), m)
}

func TestEveryNumberOfAFailedGroupIsSpent(t *testing.T) {
	for _, size := range []int{1, 30} { // logged, and in bulk
		disk, s, m, r := dueForFlush(t)
		var group []*request
		for _, prefix := range []string{"a", "b", "c"} {
			ops := upserts(r, prefix, 1)
			group = append(group, &request{Batch: &Batch{ops: ops, ids: sightingOf(ops)}, done: make(chan struct{})})
		}
		failing(disk, func(op vfs.Op, _ string) bool { return op != vfs.OpWrite })
		s.commitGroupLocked(group, nil)
		disk.SetHook(nil)
		copied := mustOpen(t, disk.Clone())
		if m.seq += 3; copied.Seq() != m.seq || !errors.Is(group[2].err, syscall.EIO) {
			t.Fatalf("the copy is at batch %d, not %d, after %v", copied.Seq(), m.seq, group[2].err)
		}
		m.apply(t, s, upserts(r, "acknowledged", size))
		wantState(t, mustOpen(t, disk), m)
	}
}

func TestWhatARefusalSaysSurvivesARestart(t *testing.T) {
	for _, size := range []int{1, 30} { // logged, and in bulk
		disk, s, m, r := dueForFlush(t)
		ops := upserts(r, "refused", size)
		refuseInDoubt(t, disk, s, ops)
		remove := []Op{{Kind: Delete, ID: ops[0].Record.ID}}
		failing(disk, func(vfs.Op, string) bool { return true })
		if _, err := s.Apply(remove); !errors.Is(err, syscall.EIO) {
			t.Fatalf("while the log may hold the record, its delete got %v", err)
		}
		disk.SetHook(nil)
		if _, err := s.Apply(remove); !errors.Is(err, ErrNotFound) {
			t.Fatalf("got %v", err)
		}
		m.seq += 2 // empty batches have taken the failed one's number, and the next
		wantState(t, mustOpen(t, disk), m)
	}
}

// Whatever is acknowledged after a failed delete, neither the disk nor a copy made meanwhile may bring that back unseen.
func TestAReplyThatChangesNothingVoidsAFailedBatch(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	kept, bulk := upserts(r, "r", 1), upserts(r, "r", 30)
	bulk[0].If = func([]byte) bool { return false }
	for reply, ops := range map[string][]Op{"no ops": nil, "a refusal": {{Kind: Delete, ID: "absent"}}, "a refused bulk": bulk} {
		for _, between := range []string{"nothing", "a stop", "a crash", "a crash and a stop"} {
			disk := vfs.NewMem()
			s := mustOpen(t, disk)
			var m model
			m.apply(t, s, kept)
			refuseInDoubt(t, disk, s, []Op{{Kind: Delete, ID: "r0"}})
			copied := mustOpen(t, disk.Clone())
			if strings.Contains(between, "crash") {
				must(t, s.wal.log.DiscardFailed())
				s = mustOpen(t, disk)
			}
			if strings.Contains(between, "stop") {
				must(t, s.Close())
				s = mustOpen(t, disk)
			}
			if _, err := s.Apply(ops); err != nil && !Refused(err) {
				t.Fatal(err)
			}
			// After a restart a number may be used again, since the node then tells its writes apart by its incarnation.
			if m.seq = s.Seq(); m.seq < copied.Seq() || m.seq == copied.Seq() && between == "nothing" {
				t.Errorf("%s after %s is acknowledged under batch %d, and the copy has %d", reply, between, m.seq, copied.Seq())
			}
			wantState(t, mustOpen(t, disk.Clone()), m)
			wantState(t, mustOpen(t, disk.Crash(1)), m)
		}
	}
}

func TestAReplyThatChangesNothingSpendsNoNumberAfterACleanStop(t *testing.T) {
	disk, m := filled(t, 1)
	for range 2 {
		s := mustOpen(t, disk)
		if seq, err := s.Apply(nil); seq != m.seq || err != nil {
			t.Fatalf("batch %d of %d: %v", seq, m.seq, err)
		}
		must(t, s.Close())
	}
}

func TestARefusedBulkKeepsItsSegmentWhileTheLogMayNameIt(t *testing.T) {
	disk, s, m, r := dueForFlush(t)
	ops := upserts(r, "refused", 30)
	refuseInDoubt(t, disk, s, ops)
	after, _ := m.after(ops)
	wantState(t, mustOpen(t, disk), m, after)
}

func TestALogCutAtAFrameIsDamageIfTheCatalogueKnowsMore(t *testing.T) {
	disk, s, _, _ := dueForFlush(t)
	failFlush(t, disk, s)
	log, err := disk.Open(fileName(s.wal.logs[0], logSuffix))
	must(t, err)
	must(t, log.Truncate(vfs.SectorSize))
	if _, err := Open(Config{FS: disk}); !errors.Is(err, vfs.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func TestOpenRemovesNothingOnTheWordOfAnUnsyncedCatalogue(t *testing.T) {
	disk, s, m, _ := dueForFlush(t)
	failFlush(t, disk, s)
	renamed := false
	failing(disk, func(op vfs.Op, _ string) bool {
		renamed = renamed || op == vfs.OpRename
		return renamed && op == vfs.OpSyncDir
	})
	if _, err := s.Maintain(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	disk.SetHook(nil)
	mustOpen(t, disk)
	for seed := range uint64(100) {
		wantState(t, mustOpen(t, disk.Crash(seed)), m)
	}
}
