package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
)

const page = 4096

// spoil fills part of a file with one byte, and reports whether that has changed it.
func spoil(t *testing.T, disk vfs.FS, name string, from, to int, with byte) bool {
	content, err := vfs.ReadFile(disk, name)
	must(t, err)
	to = min(to, len(content))
	bad := bytes.Repeat([]byte{with}, to-from)
	f, err := disk.Open(name)
	must(t, err)
	_, err = f.WriteAt(bad, int64(from))
	must(t, errors.Join(err, f.Close()))
	return !bytes.Equal(content[from:to], bad)
}

func sizeOf(t *testing.T, disk vfs.FS, name string) int {
	content, err := vfs.ReadFile(disk, name)
	must(t, err)
	return len(content)
}

// start opens a store as a node does.
func start(t *testing.T, disk *vfs.Mem) *Store {
	t.Helper()
	s, err := open(Config{FS: disk, Archive: "a"}, smallLimits)
	if errors.Is(err, vfs.ErrCorrupt) {
		_, err = Mend(disk)
		must(t, err)
		return mustOpen(t, disk)
	}
	must(t, err)
	return s
}

// killedWithLongLog returns the disk of a store whose process was killed, with every kind of file and a log of many pages.
func killedWithLongLog(t *testing.T) (*vfs.Mem, model) {
	disk, m := filled(t, 5)
	l := smallLimits
	l.buffer, l.backlog, l.bulk = 1<<20, 1<<20, 1<<20
	s, err := open(Config{FS: disk, Archive: "a"}, l)
	must(t, err)
	settle(t, s)
	for _, id := range slices.Sorted(maps.Keys(m.bodies))[:2*l.spill] {
		m.apply(t, s, []Op{{Kind: Delete, ID: id}})
	}
	must(t, s.saver.save())
	settle(t, s)
	for r, last := rand.New(rand.NewPCG(5, 1)), m.seq+30; m.seq < last; {
		m.apply(t, s, randomBatch(r))
	}
	if !slices.ContainsFunc(disk.Names(), func(name string) bool { return path.Ext(name) == deletedSuffix }) {
		t.Fatalf("no list of deletions is among %v", disk.Names())
	}
	return disk.Clone(), m
}

func TestABadPageOfTheLogTheCatalogueOrAListOfDeletionsCostsNothing(t *testing.T) {
	sound, want := killedWithLongLog(t)
	for _, name := range sound.Names() {
		for at := 0; at < sizeOf(t, sound, name) && path.Ext(name) != segmentSuffix; at += page {
			for _, with := range []byte{0, 0xa5} {
				if disk := sound.Clone(); spoil(t, disk, name, at, at+page, with) {
					wantState(t, start(t, disk), want)
					wantState(t, mustOpen(t, disk.Crash(uint64(at))), want)
				}
			}
		}
		if name == catalogueName || path.Ext(name) == deletedSuffix {
			disk := sound.Clone()
			must(t, disk.Remove(name))
			wantState(t, start(t, disk), want)
		}
	}
}

func TestMendingFromASpareMayBeCutShortAtAnyStep(t *testing.T) {
	disk, want := killedWithLongLog(t)
	for _, name := range disk.Names() {
		f, err := disk.Open(name)
		must(t, err)
		if path.Ext(name) != segmentSuffix && !IsSpare(name) {
			spoil(t, disk, name, 0, page, 0)
		}
		must(t, f.Sync())
	}
	must(t, disk.SyncDir("."))
	steps := uint64(0)
	disk.SetHook(func(vfs.Op, string) error {
		steps++
		wantState(t, start(t, disk.Crash(steps)), want)
		return nil
	})
	if damage, err := Mend(disk); err != nil || len(damage) < 3 {
		t.Fatalf("%v, %v", damage, err)
	}
}

// However old it is, a spare leads to what the catalogue does, or is not used.
func TestAnOutdatedSpareCatalogueIsNeverUsed(t *testing.T) {
	disk, m := filled(t, 6)
	r, s := rand.New(rand.NewPCG(6, 1)), mustOpen(t, disk)
	var spares [][]byte
	used := 0
	for range 60 {
		m.apply(t, s, randomBatch(r))
		settle(t, s)
		spares = append(spares, readSpare(disk, catalogueName))
		for _, spare := range spares[max(len(spares)-8, 0):] {
			damaged := disk.Clone()
			must(t, errors.Join(vfs.WriteFile(damaged, spareOf(catalogueName), spare), damaged.Remove(catalogueName)))
			if _, err := Mend(damaged); err == nil {
				wantState(t, mustOpen(t, damaged), m)
				used++
			}
		}
	}
	if used < 60 {
		t.Errorf("only %d spares were used", used)
	}
}

func TestAnotherLogsSpareIsNotUsed(t *testing.T) {
	var disks [2]*vfs.Mem
	var want model
	for i, writes := range []int{9, 3} {
		disks[i], want = vfs.NewMem(), model{}
		r, s := rand.New(rand.NewPCG(uint64(i), 0)), mustOpen(t, disks[i])
		for n := range writes {
			want.apply(t, s, upserts(r, fmt.Sprint(n, "-"), 1))
		}
	}
	log := fileName(1, logSuffix)
	must(t, vfs.WriteFile(disks[1], spareOf(log), readSpare(disks[0], log)))
	wantState(t, start(t, disks[1]), want)
}

func TestWideDamageToASegmentCostsOnlyTheRecordsOnIt(t *testing.T) {
	sound, s, name := withLargeSegment(t, rand.New(rand.NewPCG(7, 0)))
	want, err := contents(s)
	must(t, err)
	size := sizeOf(t, sound, name)
	for what, harm := range map[string]func(disk *vfs.Mem){
		"its start": func(disk *vfs.Mem) { spoil(t, disk, name, 0, 5*page, 0) },
		"its end":   func(disk *vfs.Mem) { spoil(t, disk, name, size-20*page, size, 0) },
		"its length": func(disk *vfs.Mem) {
			f, err := disk.Open(name)
			must(t, err)
			must(t, f.Truncate(int64(size-20*page)))
		},
	} {
		disk := sound.Clone()
		harm(disk)
		_, err := Mend(disk)
		if what == "its start" { // which has records too
			_, err = Salvage(disk, shelf.Access{}, nil)
		}
		must(t, err)
		got, err := contents(mustOpen(t, disk))
		must(t, err)
		for id, body := range got.bodies {
			if want.bodies[id] != body {
				t.Fatalf("%s: %s is not as it was", what, id)
			}
		}
		if lost := len(want.bodies) - len(got.bodies); lost > 1024 || lost > 0 && what != "its start" {
			t.Errorf("%s: %d records are lost", what, lost)
		}
	}
}

func TestARunningStoreMendsASegmentThatHasLostItsEnd(t *testing.T) {
	disk, s, name := withLargeSegment(t, rand.New(rand.NewPCG(8, 0)))
	want, err := contents(s)
	must(t, err)
	size := sizeOf(t, disk, name)
	spoil(t, disk, name, size-20*page, size, 0)
	if s.current.Load().origins[0].segment.verify() == nil {
		t.Fatal("the damage went unnoticed")
	}
	if _, err := s.Maintain(); !errors.Is(err, errMended) {
		t.Fatal(err)
	}
	if got, err := contents(s); err != nil || !got.equal(want) {
		t.Fatalf("%d records of %d: %v", len(got.bodies), len(want.bodies), err)
	}
}

func TestSparesThatAreMissingOrDamagedAreWrittenAgain(t *testing.T) {
	sound, want := killedWithLongLog(t)
	for _, running := range []bool{false, true} {
		disk := sound.Clone()
		var s *Store
		if running {
			s = mustOpen(t, disk)
			settle(t, s)
		}
		for _, name := range disk.Names() {
			if IsSpare(name) && running {
				must(t, disk.FlipBit(name, 100))
			} else if IsSpare(name) {
				must(t, disk.Remove(name))
			}
		}
		if !running {
			s = mustOpen(t, disk)
		}
		for now := time.Minute; running && now < scrubPeriod+time.Hour; now += time.Minute {
			must(t, s.Patrol(now))
			settle(t, s)
		}
		settle(t, s)
		for _, name := range slices.DeleteFunc(disk.Names(), IsSpare) {
			damaged := disk.Clone()
			spoil(t, damaged, name, max(sizeOf(t, disk, name)-33<<10, 0), sizeOf(t, disk, name), 0)
			if path.Ext(name) == segmentSuffix && readEssentials(disk, fileNumber(name)) == nil {
				t.Errorf("%s has no spare", name)
			} else if path.Ext(name) != segmentSuffix {
				wantState(t, start(t, damaged), want)
			}
		}
	}
}
