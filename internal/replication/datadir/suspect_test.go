package datadir

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

func TestAStartReadsALargeStoreOnlyWhileItIsSuspect(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewMem()
	s, err := store.Open(store.Config{FS: vfs.Sub(disk, StoreDir)})
	check(err)
	ops := make([]store.Op, 20_000)
	for i := range ops {
		ops[i].Record, err = record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`, i))
		check(err)
	}
	_, err = s.Apply(ops)
	check(errors.Join(err, s.Close()))
	name := disk.Names()[slices.IndexFunc(disk.Names(), func(name string) bool { return path.Ext(name) == ".seg" })]
	flip := func() {
		file, err := vfs.ReadFile(disk, name)
		check(err)
		file[len(file)/2] ^= 1
		check(vfs.WriteFile(disk, name, file))
	}
	expect := func(when string, limit int64, want error) {
		t.Helper()
		if seq, err := Check(disk, limit); !errors.Is(err, want) || err == nil && seq != 1 {
			t.Fatalf("%s: write %d, %v", when, seq, err)
		}
	}

	flip()
	expect("a small store", 1<<30, vfs.ErrCorrupt)
	expect("a large one", 1, nil)
	Suspect(disk)
	expect("a suspect one", 1, vfs.ErrCorrupt)
	expect("the start after", 1, vfs.ErrCorrupt)
	flip()
	expect("a repaired one", 1, nil)
	flip()
	expect("one that is no longer suspect", 1, nil)
}
