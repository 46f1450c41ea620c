package shelver

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/sources"
	"tidewater/internal/replication/backup"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

func (r *rig) copyFiles(to, from vfs.FS) {
	names, err := from.List(".")
	r.must(err)
	for _, name := range names {
		content, err := vfs.ReadFile(from, name)
		r.must(errors.Join(err, vfs.WriteFile(to, name, content)))
	}
}

func (r *rig) backUp() (*vfs.Mem, error) {
	data, saved := vfs.NewMem(), vfs.NewMem()
	r.copyFiles(vfs.Sub(data, datadir.StoreDir), r.disks[0].Clone())
	_, err := backup.Make(r.Context(), saved, backup.Source{Home: vfs.NewMem(), Data: data, Archive: "a", Word: backup.Word{Given: true}, Shelves: r})
	return saved, err
}

// restore starts a head that is stopped on a backup.
func (r *rig) restore(saved *vfs.Mem) {
	data, disk := vfs.NewMem(), vfs.NewMem()
	_, err := backup.Restore(r.Context(), data, saved, "a", backup.Shelves(r.access()))
	r.copyFiles(disk, vfs.Sub(data, datadir.StoreDir))
	r.goBackTo(disk)
	r.must(err)
}

// goBackTo starts a head that is stopped on a disk, after accept-loss.
func (r *rig) goBackTo(disk *vfs.Mem) {
	r.must(store.NoteGoingBack(disk))
	r.startOn(disk)
}

func (r *rig) askToLoseAll() {
	var all []layout.Digest
	for _, seg := range r.head.Shelved().Segments {
		all = append(all, seg.Digest)
	}
	r.must(store.LoseSegments.Ask(r.disks[0], all...))
}

func (r *rig) wipeShelves() {
	for i := range r.shelves {
		r.swapDisk(i, vfs.NewMem())
	}
}

// damage restarts a shelf with some pages of each file zeroed.
func (r *rig) damage(i, firstPage, pages int) {
	r.stopShelf(i)
	data := r.shelves[i].data.Clone()
	for _, name := range data.Names() {
		file, _ := vfs.ReadFile(data, name)
		clear(file[min(firstPage*4096, len(file)):min((firstPage+pages)*4096, len(file))])
		r.must(vfs.WriteFile(data, name, file))
	}
	r.swapDisk(i, data)
}

// noise returns a word of about so many bytes that cannot be compressed.
func (r *rig) noise(bytes int) string {
	var text strings.Builder
	for range bytes / 8 {
		fmt.Fprintf(&text, "%016x", r.Uint64())
	}
	return text.String()
}

// fillLarge makes one segment of some tens of pages.
func (r *rig) fillLarge() {
	ops := make([]store.Op, 60)
	for i := range ops {
		ops[i].Record = r.record(fmt.Sprint("r", r.serial), r.noise(4000))
	}
	r.apply(ops...)
	r.settle()
}

func TestAnAcceptedLossCoversNoLaterOne(t *testing.T) {
	for _, back := range []string{"after the loss", "before it", "with the shelves' disks"} {
		inRig(t, 2, 0, func(r *rig) {
			r.fill(100)
			saved, err := r.backUp()
			r.must(err)
			pending, disk := back != "after the loss", r.shelves[0].data
			if r.wipeShelves(); pending {
				r.stop()
			}
			if r.askToLoseAll(); !pending {
				r.eventually("they are given up", func() bool { return r.head.Shelved().Records == 0 })
				r.stop()
			}
			if back == "with the shelves' disks" {
				r.swapDisk(0, disk)
				r.start()
			} else {
				r.restore(saved)
			}
			r.settle()
			r.compare(10)
			r.wipeShelves()
			if time.Sleep(time.Minute); r.head.Shelved().Records != 100 {
				r.Error("the second loss was accepted by nobody")
			}
		})
	}
}

func TestAPurgeIsNotDoneInAnotherHistory(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		old := r.disks[0].Clone()
		r.fill(100)
		r.stop()
		r.must(store.PurgeShelves.Ask(r.disks[0]))
		request, _ := vfs.ReadFile(r.disks[0], string(store.PurgeShelves))
		r.must(vfs.WriteFile(old, string(store.PurgeShelves), request)) // as if the old files had been copied over the new
		r.startOn(old)
		for range 5 {
			r.fill(10)
		}
		if r.head.Shelved().PurgeBegun != 0 {
			r.Error("a purge has begun")
		}
	})
}

func TestAHeadThatHasGoneBackDestroysNothingForADay(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(200)
		r.stop()
		right, before := r.disks[0].Clone(), r.files(0)
		r.goBackTo(right.Clone())
		for i := range 150 {
			_, err := r.head.Apply([]store.Op{{Kind: store.Delete, ID: fmt.Sprint("r", i)}})
			r.must(err)
		}
		r.settle()
		r.stop()
		r.ship()
		r.startOn(r.disks[1]) // the mirror leads
		time.Sleep(5 * time.Minute)
		r.stop()
		r.goBackTo(right)
		r.compare(20)
		r.must(store.PurgeShelves.Ask(r.disks[0]))
		r.eventually("a purge ends the keeping", func() bool { return r.head.Shelved().PurgeDone > 0 && len(r.files(0)) <= len(before) })
	})
}

func TestAHeadWhoseDataNamesNoShelfDestroysNothingForADay(t *testing.T) {
	for _, opened := range []bool{false, true} {
		inRig(t, 2, 0, func(r *rig) {
			r.fill(200)
			r.stop()
			right, wrong := r.disks[0].Clone(), vfs.NewMem()
			if opened {
				r.must(r.open(store.Config{FS: wrong}).Close())
			}
			r.goBackTo(wrong)
			time.Sleep(10 * time.Second)
			r.addShelf("")
			r.addShelf("")
			r.settings.Shelves[0].Retired, r.settings.Shelves[1].Retired = true, true
			r.must(r.settings.Save(r.home))
			r.eventually("the first two are emptied", func() bool { return len(r.files(0))+len(r.files(1)) == 0 })
			r.stop()
			r.goBackTo(right)
			r.settle()
			r.compare(20)
		})
	}
}

func TestShelvesObeyARestoredHeadWithALowerEpoch(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.epoch.Store(1000)
		r.fill(100)
		r.stop()
		r.epoch.Store(5)
		r.start()
		r.fill(100)
	})
}

func TestDamagedCopiesAreJoined(t *testing.T) {
	for name, pages := range map[string][2][2]int{"the second has parity enough": {{20, 12}, {20, 1}}, "in different places": {{20, 12}, {30, 12}}, "the first does not open": {{10, 999}, {0, 10}}, "the other shelf is dead": {{20, 1}}} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 2, 0, func(r *rig) {
				r.fillLarge()
				r.damage(0, pages[0][0], pages[0][1])
				if r.damage(1, pages[1][0], pages[1][1]); pages[1][1] == 0 {
					r.stopShelf(1)
				}
				r.eventually("a backup succeeds", func() bool { _, err := r.backUp(); return err == nil })
				r.compare(20)
			})
		})
	}
}

func TestOnlyRecordsThatNoCopyHasAreGivenUp(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fillLarge()
		r.damage(0, 20, 20)
		r.damage(1, 32, 20)
		_, err := r.backUp()
		if time.Sleep(time.Minute); err == nil || r.head.Shelved().Records != 60 {
			r.Fatalf("%d records are left, and a backup gave %v", r.head.Shelved().Records, err)
		}
		r.askToLoseAll()
		r.settle()
		if left := r.head.Shelved().Records; left < 50 || left == 60 {
			r.Errorf("%d records are left", left)
		}
	})
}

func readOnly(op vfs.Op, _ string) error {
	if op == vfs.OpCreate {
		return syscall.EROFS
	}
	return nil
}

func TestAFileThatFailedToOpenIsTriedAgain(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		r.stopShelf(1)
		sound := r.shelves[0].data
		r.damage(0, 0, 999)
		time.Sleep(2 * time.Second)
		r.copyFiles(r.shelves[0].data, sound)
		r.shelves[0].data.SetHook(readOnly) // so that no mending helps
		time.Sleep(2 * time.Second)
		r.compare(20)
	})
}

func TestAReadOnlyShelfStopsNoHandOverOrRepair(t *testing.T) {
	inRig(t, 4, 0, func(r *rig) {
		r.shelves[0].data.SetHook(readOnly)
		r.fill(500)
		r.stopShelf(1)
		time.Sleep(2 * time.Second)
		r.settle()
	})
}

func TestALossOnTheShelvesStartsANewHistory(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		_, err := r.head.Apply([]store.Op{store.BatchOp("boat", sources.Batch{Number: 1, Name: 1}, sources.Batch{})})
		r.must(err)
		follow := func(s *store.Store, from changes.Place) (changes.Place, error) {
			snap := s.Snapshot()
			defer snap.Release()
			page, err := s.Changes(snap, new(store.Result), store.ChangeRequest{From: from, Reader: property.Own, Query: query.All(), Limit: 1000})
			return page.Next, err
		}
		place, err := follow(r.head, changes.Place{})
		r.must(err)
		r.wipeShelves()
		r.askToLoseAll()
		r.eventually("they are given up", func() bool { return r.head.Shelved().Records == 0 })
		for _, then := range []func(){r.ship, r.crash, func() { r.fill(10); r.crash() }} {
			then()
			for _, s := range []*store.Store{r.head, r.mirror} {
				snap := s.Snapshot()
				batch, _ := snap.LastBatch("boat")
				snap.Release()
				if _, err := follow(s, place); !errors.Is(err, store.ErrForgotten) || batch != (sources.Batch{}) || !s.LostSince(place.Seq) || s.LostSince(s.Seq()) {
					r.Errorf("an earlier reader gets %v, and a sender %v", err, batch)
				}
				fresh, err := follow(s, changes.Place{})
				_, again := follow(s, fresh)
				r.must(errors.Join(err, again))
			}
		}
	})
}

func TestAPageHasItsBodiesThoughTheHeadHasTheLongerIDs(t *testing.T) {
	inRig(t, 2, 100, func(r *rig) {
		r.fill(600)
		for i := range 40 {
			r.apply(store.Op{Record: r.record(fmt.Sprint(strings.Repeat("x", 200), i), "")})
		}
		for bytes := 500; bytes < 15000; bytes += 100 {
			var bodies [2][]string
			for i, s := range []*store.Store{r.head, r.twin} {
				snap, found := s.Snapshot(), new(store.Result)
				r.must(snap.Search(found, query.All(), query.Page{Order: query.Oldest, Limit: 40}, store.Fetch{Hits: 40, Bytes: bytes}, nil))
				for _, hit := range found.Hits {
					bodies[i] = append(bodies[i], string(hit.Body))
				}
				snap.Release()
			}
			if !slices.Equal(bodies[0], bodies[1]) {
				r.Fatalf("within %d bytes, the bodies are %q", bytes, bodies[0])
			}
		}
	})
}

func TestARestoreReplacesDamageThatNoShelfHasMet(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fillLarge()
		saved, err := r.backUp()
		r.must(err)
		r.stop()
		r.damage(0, 20, 20)
		r.damage(1, 20, 20)
		r.restore(saved)
		_, err = r.backUp()
		r.must(err)
	})
}
