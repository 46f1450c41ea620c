package shelver

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/store"
)

func TestAReadOnlyShelfStopsNoRestore(t *testing.T) {
	for broken := range 3 {
		inRig(t, 3, 0, func(r *rig) {
			r.fill(100)
			saved, err := r.backUp()
			r.must(err)
			r.stop()
			r.wipeShelves()
			r.shelves[broken].data.SetHook(readOnly)
			r.restore(saved)
			r.settle()
			r.compare(10)
		})
	}
}

func TestAShelfThatKeepsEarlierFilesRetiresOnceOthersHaveThem(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		r.stop()
		r.goBackTo(r.disks[0])
		ops := make([]store.Op, 100)
		for i := range ops {
			ops[i].Record = r.record(fmt.Sprint("r", i), "again")
		}
		r.apply(ops...)
		r.settle()
		r.addShelf("")
		r.settings.Shelves[0].Retired = true
		r.must(r.settings.Save(r.home))
		segments := func(i int) []string {
			return slices.DeleteFunc(r.shelves[i].data.Names(), func(name string) bool { return !strings.HasSuffix(name, ".seg") })
		}
		had := segments(0)
		time.Sleep(5 * time.Minute)
		r.eventually("the shelf is retired", func() bool { return r.shelver.Status().Shelves[0].State == "retired" })
		for _, name := range had {
			if !slices.Contains(segments(1), name) || !slices.Contains(segments(2), name) || len(had) <= len(r.head.Shelved().Segments) {
				r.Fatalf("of %v the others have %v and %v", had, segments(1), segments(2))
			}
		}
	})
}

func TestAShelfWhoseEarlierFilesCannotBeCopiedSaysSoAndRetiresByAPurge(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		r.stop()
		r.goBackTo(r.disks[0])
		ops := make([]store.Op, 100)
		for i := range ops {
			ops[i].Record = r.record(fmt.Sprint("r", i), "again")
		}
		r.apply(ops...)
		r.settle()
		r.addShelf("")
		var room atomic.Int64 // for the present segments alone
		room.Store(int64(len(r.head.Shelved().Segments)))
		r.shelves[2].data.SetHook(func(op vfs.Op, _ string) error {
			if op == vfs.OpRename && room.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		r.settings.Shelves[0].Retired = true
		r.must(r.settings.Save(r.home))
		time.Sleep(5 * time.Minute)
		if s := r.shelver.Status(); s.Shelves[0].State != "retiring" || !strings.Contains(fmt.Sprint(s.Problems), "stays retiring until 20") {
			r.Errorf("%+v", s)
		}
		r.must(store.PurgeShelves.Ask(r.disks[0]))
		r.eventually("the shelf is retired", func() bool { return r.shelver.Status().Shelves[0].State == "retired" })
	})
}

func TestAFileIsOpenedAgainAfterAnErrorOfTheDisk(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		r.stopShelf(1)
		r.stopShelf(0)
		r.shelves[0].data.SetHook(func(_ vfs.Op, name string) error {
			if strings.HasSuffix(name, ".seg") {
				return syscall.EIO
			}
			return nil
		})
		r.startShelf(0)
		time.Sleep(2 * time.Second)
		r.shelves[0].data.SetHook(nil)
		time.Sleep(2 * time.Second)
		r.compare(20)
	})
}

func TestAPurgeThatIsAskedOnceSurvivesACrash(t *testing.T) {
	for step := range time.Duration(6) {
		inRig(t, 2, 0, func(r *rig) {
			r.fill(100)
			seq := r.head.Seq()
			r.must(store.PurgeShelves.Ask(r.disks[0]))
			time.Sleep(step * roundEvery / 4)
			r.crash()
			r.eventually("the purge is done", func() bool { return r.head.Shelved().PurgeDone > seq })
		})
	}
}
