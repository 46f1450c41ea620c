package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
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
		seq, err := Copy(backup, busy, nil)
		if err != nil || seq < before {
			t.Fatalf("copied up to batch %d of %d: %v", seq, before, err)
		}
		wantState(t, mustOpen(t, backup.Crash(seed)), history[seq])
	}
}

func TestSalvageKeepsTheSoundFiles(t *testing.T) {
	disk, want := filled(t, 4)
	if damage, err := Salvage(disk, shelf.Access{}, nil); damage != nil || err != nil {
		t.Fatalf("a sound store: %v, %v", damage, err)
	}
	for _, name := range slices.DeleteFunc(disk.Names(), IsSpare) {
		rotten := disk.Clone()
		must(t, rotten.FlipBit(name, 8*600))
		if _, err := Verify(rotten); !errors.Is(err, vfs.ErrCorrupt) {
			t.Fatalf("%s: %v", name, err)
		}
		damage, err := Salvage(rotten, shelf.Access{}, nil)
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

// A writer that flushes and merges between any two steps of most attempts is not taken for damage.
func TestCopyOutlastsAWriterThatOutrunsIt(t *testing.T) {
	disk, m := filled(t, 3)
	r, s := rand.New(rand.NewPCG(3, 2)), mustOpen(t, disk)
	rounds := 200
	busy := busyDisk{disk, func() {
		for logs := s.wal.logs[0]; rounds > 0 && s.wal.logs[0] == logs; {
			m.apply(t, s, randomBatch(r))
			settle(t, s)
		}
		rounds--
	}}
	backup := vfs.NewMem()
	_, err := Copy(backup, busy, nil)
	must(t, err)
	wantState(t, mustOpen(t, backup), m)
}

// slowReads lets a writer work once, after a reading of one file has got past an offset.
type slowReads struct {
	vfs.FS
	name string
	at   int64
	work func()
}

type slowFile struct {
	vfs.File
	disk slowReads
}

func (d slowReads) OpenRead(name string) (vfs.File, error) {
	f, err := d.FS.OpenRead(name)
	if err != nil || name != d.name {
		return f, err
	}
	return slowFile{f, d}, nil
}

func (f slowFile) ReadAt(p []byte, _ int64) (int, error) {
	n, _ := f.File.ReadAt(p[:min(f.disk.at, int64(len(p)))], 0)
	f.disk.work()
	rest, err := f.File.ReadAt(p[n:], int64(n))
	return n + rest, err
}

func TestCopyBesideAFailedWriteIsAStateThatExisted(t *testing.T) {
	for _, nextLog := range []bool{false, true} {
		disk, s, m, r := dueForFlush(t)
		refuseInDoubt(t, disk, s, []Op{{Kind: Delete, ID: "r0"}})
		if nextLog {
			must(t, s.prepareLog())
		}
		history := []model{m}
		slow := slowReads{disk, fileName(s.wal.logs[0], logSuffix), s.wal.log.Size() + vfs.SectorSize, sync.OnceFunc(func() {
			if nextLog {
				must(t, s.freeze())
			}
			m.seq++ // an empty batch takes the refused one's number and place
			m.apply(t, s, upserts(r, "later", 1))
			history = append(history, m)
		})}
		backup := vfs.NewMem()
		_, err := Copy(backup, slow, nil)
		must(t, err)
		wantState(t, mustOpen(t, backup), history...)
	}
}
