package datadir

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// backedDisk returns a data folder with a whole reserve.
func backedDisk(t *testing.T) (*vfs.Mem, vfs.FS) {
	disk := vfs.NewMem()
	reserve := vfs.NewReserve(disk, ReserveFile)
	must(t, reserve.Fill(ReserveSize(0)))
	_, data := Backed(disk, disk, reserve)
	return disk, data
}

func wantWholeReserve(t *testing.T, disk vfs.FS) {
	t.Helper()
	if held, err := vfs.ReadFile(disk, ReserveFile); int64(len(held)) != ReserveSize(0) {
		t.Fatalf("the reserve has %d bytes, %v", len(held), err)
	}
}

// A record may reach the store although the disk is full, since the reserve was whole when it set out.
func TestNewRecordsNeverDrawOnTheReserve(t *testing.T) {
	disk, data := backedDisk(t)
	s, err := store.Open(store.Config{FS: vfs.Sub(data, StoreDir)})
	must(t, err)
	put := func(id string, size int) error {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"properties":{"datetime":"2020-01-01T00:00:00Z","a":%q}}`, id, strings.Repeat("x", size)))
		must(t, err)
		_, err = s.Apply([]store.Op{{Record: r}})
		return err
	}
	must(t, put("old", 1))
	for range 3 {
		disk.SetCapacity(disk.Used())
		if err := put("new", 100<<10); !vfs.NoRoom(err) {
			t.Fatalf("got %v", err)
		}
	}
	wantWholeReserve(t, disk)
	disk.SetCapacity(disk.Used())
	_, err = s.Apply([]store.Op{{Kind: store.Delete, ID: "old"}})
	must(t, err)
}

// Another program takes all that is free after each save.
func TestAStateFileGivesBackTheRoomThatItBorrows(t *testing.T) {
	disk, data := backedDisk(t)
	must(t, vfs.Save(data, WitnessFile, 1, make([]byte, 100<<10)))
	for range 20 {
		disk.SetCapacity(disk.Used())
		must(t, vfs.Save(data, WitnessFile, 1, make([]byte, 100<<10)))
	}
	wantWholeReserve(t, disk)
}

func TestTheReserveServesADiskThatHasNoMoreFiles(t *testing.T) {
	for _, full := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		disk, data := backedDisk(t)
		must(t, vfs.Save(data, WitnessFile, 1, nil))
		most := len(disk.Names())
		disk.SetHook(func(op vfs.Op, name string) error {
			if op == vfs.OpCreate && len(disk.Names()) >= most {
				return full
			}
			return nil
		})
		for range 20 {
			must(t, vfs.Save(data, WitnessFile, 1, nil))
		}
		disk.SetHook(func(op vfs.Op, _ string) error { return map[vfs.Op]error{vfs.OpCreate: full}[op] })
		if err := vfs.Save(data, WitnessFile, 1, nil); !vfs.NoRoom(err) || !slices.Contains(disk.Names(), WitnessFile) {
			t.Fatalf("got %v", err)
		}
		wantWholeReserve(t, disk)
	}
}

// The deletes are yet to be forwarded. A purge needs room for a segment unless they leave no record.
func TestAFullDiskForgetsNoDeleteBeforeItIsForwarded(t *testing.T) {
	for _, left := range []int{0, 1} {
		for machine, forwarded := range map[string]func() uint64{"node": func() uint64 { return 1 }, "mirror": nil} {
			if remembered, err := goneAfterAFullDisk(t, left, forwarded); remembered != deletes || err != nil {
				t.Errorf("with %d left, the %s remembers %d deletes: %v", left, machine, remembered, err)
			}
		}
	}
}

// This is expected to fail. A node that does not forward knows of nobody who needs the deletes.
func TestKnownFullDiskThatForgetsDeletes(t *testing.T) {
	if remembered, err := goneAfterAFullDisk(t, 0, func() uint64 { return math.MaxUint64 }); remembered == deletes && err == nil {
		t.Fatal("this known bug no longer shows: take it out of docs/known-issues.md")
	}
}

const deletes = 50

// goneAfterAFullDisk deletes all but some records, flushes them on a full disk, and counts the deletes that are remembered.
func goneAfterAFullDisk(t *testing.T, left int, forwarded func() uint64) (remembered int, err error) {
	disk, data := backedDisk(t)
	open := func() *store.Store {
		s, err := store.Open(store.Config{
			FS:        vfs.Sub(data, StoreDir),
			Clock:     func() clock.Instant { return clock.Instant{Wall: time.Hour.Microseconds()} },
			Forwarded: forwarded,
		})
		must(t, err)
		return s
	}
	var puts, removals []store.Op
	for i := range deletes + left {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","properties":{"datetime":"2020-01-01T00:00:00Z"}}`, i))
		must(t, err)
		puts, removals = append(puts, store.Op{Record: r}), append(removals, store.Op{Kind: store.Delete, ID: r.ID})
	}
	s := open()
	for _, ops := range [][]store.Op{puts, removals[:deletes]} {
		_, err := s.Apply(ops)
		must(t, err)
	}
	disk.SetHook(onlyTheReserveHasRoom)
	never := func() bool { return false }
	if err := s.Purge(1, never); left == 0 && err != nil || left > 0 && !vfs.NoRoom(err) {
		t.Fatalf("with %d left, the purge got %v", left, err)
	}
	must(t, s.Close())
	disk.SetHook(nil)
	s = open()
	must(t, s.Purge(1, never))
	err = s.Gone(1, func(uint64, property.Audience, []byte) bool { remembered++; return true })
	must(t, s.Close())
	return remembered, err
}

// Each list takes one of the reserve's few files.
func TestListsOfUnforwardedDeletesAreJoinedOnAFullDisk(t *testing.T) {
	disk, data := backedDisk(t)
	s, err := store.Open(store.Config{
		FS:        vfs.Sub(data, StoreDir),
		Clock:     func() clock.Instant { return clock.Instant{Wall: time.Hour.Microseconds()} },
		Forwarded: func() uint64 { return 1 },
	})
	must(t, err)
	defer s.Close()
	disk.SetHook(onlyTheReserveHasRoom)
	const rounds = 12
	for i := range rounds {
		writeAndDelete(t, s, fmt.Sprint("r", i))
		must(t, s.Purge(1, func() bool { return false }))
	}
	lists, remembered := slices.DeleteFunc(disk.Names(), func(name string) bool { return !strings.HasSuffix(name, ".gone") }), 0
	must(t, s.Gone(1, func(uint64, property.Audience, []byte) bool { remembered++; return true }))
	if len(lists) > 3 || remembered != rounds {
		t.Errorf("%d deletes are remembered, in %v", remembered, lists)
	}
}

// onlyTheReserveHasRoom refuses the numbered files that the reserve does not back.
func onlyTheReserveHasRoom(op vfs.Op, name string) error {
	if op == vfs.OpWrite && strings.HasPrefix(name, StoreDir+"/0") && !store.TakesDeletes(name) {
		return syscall.ENOSPC
	}
	return nil
}

// This is expected to fail. A node that does not forward gives the list up, and so frees its log.
func TestKnownFullMirrorThatKeepsItsLogForAListOfDeletes(t *testing.T) {
	for machine, forwarded := range map[string]func() uint64{"node": func() uint64 { return math.MaxUint64 }, "mirror": nil} {
		disk, data := backedDisk(t)
		s, err := store.Open(store.Config{FS: vfs.Sub(data, StoreDir), Clock: func() clock.Instant { return clock.Instant{Wall: time.Hour.Microseconds()} }, Forwarded: forwarded})
		must(t, err)
		writeAndDelete(t, s, "r")
		disk.SetHook(func(op vfs.Op, name string) error {
			if op == vfs.OpWrite && strings.Contains(name, ".gone") { // as if it were larger than the reserve
				return syscall.ENOSPC
			}
			return nil
		})
		if err := s.Purge(1, func() bool { return false }); vfs.NoRoom(err) != (machine == "mirror") {
			t.Errorf("the %s got %v: docs/known-issues.md should say otherwise", machine, err)
		}
		must(t, s.Close())
	}
}

func writeAndDelete(t *testing.T, s *store.Store, id string) {
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`, id))
	must(t, err)
	for _, op := range []store.Op{{Record: r}, {Kind: store.Delete, ID: id}} {
		_, err = s.Apply([]store.Op{op})
		must(t, err)
	}
}
