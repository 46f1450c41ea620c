package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"tidewater/internal/vfs"
)

// busyDisk lets a writer work before each file is read.
type busyDisk struct {
	vfs.FS
	work func()
}

func (d busyDisk) OpenRead(name string) (vfs.File, error) { d.work(); return d.FS.OpenRead(name) }
func (d busyDisk) Map(name string) (vfs.Mapping, error)   { d.work(); return d.FS.Map(name) }

func TestCopyOfABusyStoreIsOneOfItsStates(t *testing.T) {
	disk, m := filled(t, 3)
	r, s := rand.New(rand.NewPCG(3, 1)), mustOpen(t, disk)
	history := map[uint64]model{m.seq: m}
	busy := busyDisk{disk, func() {
		if r.IntN(3) == 0 {
			m.apply(t, s, randomBatch(r))
			history[m.seq] = m
			settle(t, s)
		}
	}}
	for seed := range uint64(40) {
		before, backup := m.seq, vfs.NewMem()
		seq, err := Copy(backup, busy)
		if err != nil || seq < before {
			t.Fatalf("copied up to batch %d of %d: %v", seq, before, err)
		}
		wantState(t, mustOpen(t, backup.Crash(seed)), history[seq])
	}
}

func TestSalvageKeepsTheSoundFiles(t *testing.T) {
	disk, want := filled(t, 4)
	if damage, err := Salvage(disk); damage != nil || err != nil {
		t.Fatalf("a sound store: %v, %v", damage, err)
	}
	for _, name := range disk.Names() {
		rotten := disk.Clone()
		must(t, rotten.FlipBit(name, 8*600))
		if _, err := Verify(rotten); !errors.Is(err, vfs.ErrCorrupt) {
			t.Fatalf("%s: %v", name, err)
		}
		damage, err := Salvage(rotten)
		if name == catalogueName && errors.Is(err, vfs.ErrCorrupt) {
			continue
		}
		must(t, err)
		_, err = Verify(rotten)
		must(t, err)
		got, err := readStore(mustOpen(t, rotten.Crash(1)))
		if err != nil || len(damage) == 0 || len(got.bodies) == 0 || len(got.bodies) > len(want.bodies)+5 {
			t.Fatalf("%s: %d records of %d after %v: %v", name, len(got.bodies), len(want.bodies), damage, err)
		}
		if _, err := vfs.ReadFile(rotten, "damaged-"+name); err != nil {
			t.Fatal(err)
		}
	}
}
