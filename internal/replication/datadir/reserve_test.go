package datadir

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

// Another program takes every byte that comes free, and the buffer is too full for any other write.
func TestAFullDiskTakesDeletesAndThenAStart(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewMem()
	open := func() (*store.Store, *vfs.Reserve, vfs.FS) {
		reserve := vfs.NewReserve(disk, ReserveFile)
		_, data := Backed(disk, disk, reserve)
		s, err := store.Open(store.Config{FS: vfs.Sub(data, StoreDir)})
		check(err)
		return s, reserve, data
	}
	s, reserve, _ := open()
	check(reserve.Fill(ReserveSize(0)))
	disk.SetHook(func(op vfs.Op, name string) error {
		if op == vfs.OpCreate && !store.TakesDeletes(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	written := 0
	for err := error(nil); !errors.Is(err, syscall.ENOSPC); {
		ops := make([]store.Op, 500)
		for i := range ops {
			ops[i].Record, err = record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`, written+i))
			check(err)
		}
		if _, err = s.Apply(ops); err == nil {
			written += len(ops)
		}
	}
	disk.SetHook(nil)

	deleted := 0
	for ; deleted < written; deleted++ {
		disk.SetCapacity(disk.Used())
		if _, err := s.Apply([]store.Op{{Kind: store.Delete, ID: fmt.Sprint("r", deleted)}}); err != nil {
			break
		}
	}
	if deleted < 1000 || deleted == written || !errors.Is(reserve.Fill(ReserveSize(0)), syscall.ENOSPC) {
		t.Fatalf("%d of %d records were deleted before the reserve ran out", deleted, written)
	}
	disk = disk.Crash(1)
	disk.SetCapacity(disk.Used())
	s, reserve, data := open()
	check(vfs.Save(data, WitnessFile, 1, make([]byte, 10_000)))
	if got := s.Stats().Records; got != int64(written-deleted) {
		t.Errorf("%d records, want %d", got, written-deleted)
	}
	disk.SetCapacity(0)
	check(reserve.Fill(ReserveSize(0)))
}
