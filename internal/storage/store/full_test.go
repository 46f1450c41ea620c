package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestAnEmptiedSegmentGoesThoughNoOtherWorkFits(t *testing.T) {
	r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	s := mustOpen(t, disk)
	var m model
	old := upserts(r, "old", 100)
	m.apply(t, s, old)
	settle(t, s)
	emptied := fileName(s.current.Load().lineup.segments[0].file, segmentSuffix)
	for !s.flushDue() {
		m.apply(t, s, upserts(r, fmt.Sprint(m.seq, "-"), 3))
	}
	disk.SetHook(func(op vfs.Op, name string) error {
		if op == vfs.OpWrite && strings.HasSuffix(name, segmentSuffix) && slices.Contains(disk.Names(), emptied) {
			return syscall.ENOSPC
		}
		return nil
	})
	for i, op := range old {
		old[i] = Op{Kind: Delete, ID: op.Record.ID}
	}
	m.apply(t, s, old)
	if more, err := s.Maintain(); !more || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("more: %v; %v", more, err)
	}
	settle(t, s)
	if wantState(t, s, m); s.flushDue() {
		t.Error("the buffer was not flushed")
	}
}

func TestADeleteOutlivesTheRecordsThatShareItsCommit(t *testing.T) {
	disk, s, m, r := dueForFlush(t)
	var group []*request
	for _, ops := range [][]Op{upserts(r, "new", 400), {{Kind: Delete, ID: "r0"}}} {
		group = append(group, &request{Batch: &Batch{ops: ops, ids: sightingOf(ops)}, done: make(chan struct{})})
	}
	disk.SetCapacity(disk.Used() + 16<<10)
	remove := group[1]
	s.commitGroupLocked(slices.Clone(group), nil)
	if !errors.Is(group[0].err, syscall.ENOSPC) || remove.err != nil {
		t.Fatalf("the records got %v, and the delete %v", group[0].err, remove.err)
	}
	m, _ = m.after(remove.ops)
	m.seq = remove.seq
	wantState(t, mustOpen(t, disk.Crash(1)), m)
}

// Two buffers were waiting for their flush, and are too large for one segment together. A small first one is not flushed for its bytes.
func TestAReplayMakesNoBufferTooLargeToFlush(t *testing.T) {
	for _, sizes := range [][2]int{{smallLimits.segment * 2 / 3, smallLimits.segment * 2 / 3}, {20, smallLimits.segment - 5}} {
		r, disk := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
		s := mustOpen(t, disk)
		var m model
		for i, prefix := range []string{"a", "b"} {
			inserts := upserts(r, prefix, sizes[i])
			for i := range inserts {
				inserts[i].Kind = Insert
			}
			m.apply(t, s, inserts)
		}
		s = mustOpen(t, disk)
		settle(t, s)
		wantState(t, mustOpen(t, disk), m)
		for _, seg := range s.current.Load().lineup.segments {
			if seg.Len() > smallLimits.segment {
				t.Errorf("after writes of %v, a segment has %d records", sizes, seg.Len())
			}
		}
	}
}

func TestAReplayHoldsOneLargeBatchAtATime(t *testing.T) {
	r, disk, l := rand.New(rand.NewPCG(1, 0)), vfs.NewMem(), smallLimits
	l.segment = 1 << 20
	s, err := open(Config{FS: disk, Archive: "a"}, l)
	must(t, err)
	var m model
	for _, prefix := range []string{"a", "b"} {
		m.apply(t, s, append(upserts(r, prefix, 400), Op{Kind: Delete, ID: prefix + "7"}))
	}
	both := s.Stats().BufferBytes
	for _, full := range []bool{false, true} {
		killed := disk.Clone()
		if full {
			killed.SetCapacity(killed.Used())
		}
		s, err := open(Config{FS: killed, Archive: "a"}, l)
		must(t, err)
		if held := s.Stats().BufferBytes; (held > both*2/3) != full {
			t.Errorf("full is %v, and the buffers hold %d bytes of %d", full, held, both)
		}
		wantState(t, s, m)
		wantState(t, mustOpen(t, killed.Crash(1)), m)
		killed.SetCapacity(0)
		settle(t, s)
		wantState(t, mustOpen(t, killed.Crash(2)), m)
	}
}

// Each log may take one of the few files of the disk's reserve.
func TestAPurgeThatFindsNoRoomDoesNotAddALogAtEachStart(t *testing.T) {
	r, disk, never := rand.New(rand.NewPCG(1, 0)), vfs.NewMem(), func() bool { return false }
	s := mustOpen(t, disk)
	var m model
	m.apply(t, s, upserts(r, "kept", 2))
	disk.SetHook(func(op vfs.Op, name string) error {
		if op == vfs.OpCreate && fileNumber(name) != 0 && !TakesDeletes(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	for range 10 {
		if err := s.Purge(AllChanges, never); !vfs.NoRoom(err) {
			t.Fatalf("the purge got %v", err)
		}
		must(t, s.Close())
		s = mustOpen(t, disk)
	}
	old := slices.Clone(s.wal.logs)
	if len(old) > 3 {
		t.Errorf("there are %d logs", len(old))
	}
	disk.SetHook(nil)
	must(t, s.Purge(AllChanges, never))
	for _, log := range old {
		if name := fileName(log, logSuffix); slices.Contains(disk.Names(), name) {
			t.Errorf("the purge has left %s", name)
		}
	}
	wantState(t, mustOpen(t, disk.Crash(1)), m)
}
