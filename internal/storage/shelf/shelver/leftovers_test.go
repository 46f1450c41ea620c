package shelver

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/store"
)

func (r *rig) write(records int) {
	ops := make([]store.Op, records)
	for i := range ops {
		ops[i].Record = r.record(r.noise(8), "")
	}
	r.apply(ops...)
}

func TestADraftThatGetsItsNameDuringAPurgeDoesNotOutlastIt(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		stalled, goOn := make(signal, 1), make(chan struct{})
		for _, m := range r.shelves {
			m.data.SetHook(func(op vfs.Op, name string) error {
				if op == vfs.OpSync && strings.HasSuffix(name, ".draft") {
					stalled.Notify()
					<-goOn
				}
				return nil
			})
		}
		r.write(50)
		<-stalled
		for _, m := range r.shelves {
			m.data.SetHook(nil)
		}
		r.stop()
		r.ship()
		r.start()
		r.fill(50)
		r.must(store.PurgeShelves.Ask(r.disks[0]))
		time.Sleep(5 * time.Minute)
		close(goOn)
		r.eventually("the purge ends", func() bool { return r.head.Shelved().PurgeDone > 0 })
		for i := range r.shelves {
			if files, named := r.files(i), len(r.head.Shelved().Segments); len(files) != named {
				t.Errorf("shelf %d has %d files for %d segments", i, len(files), named)
			}
		}
	})
}

func TestAHandOverThatOneShelfHasNoRoomForLeavesNothingOnTheOther(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		r.stop()
		r.goBackTo(r.disks[0].Clone()) // so that no file is dropped
		full, before := r.shelves[1].data, len(r.files(0))
		full.SetCapacity(full.Used())
		time.Sleep(time.Minute)
		for range 5 {
			r.write(50)
			time.Sleep(time.Minute)
		}
		if after := len(r.files(0)); after != before {
			t.Errorf("%d files have become %d", before, after)
		}
		full.SetCapacity(1 << 30)
		r.settle()
		r.compare(20)
	})
}

func TestAPurgeWaitsForTheDraftOfARetiredShelf(t *testing.T) {
	inRig(t, 2, 0, func(r *rig) {
		r.fill(100)
		r.shelves[0].data.SetHook(func(op vfs.Op, name string) error {
			if (op == vfs.OpRemove || op == vfs.OpRename) && strings.HasSuffix(name, ".draft") {
				return syscall.EIO
			}
			return nil
		})
		r.write(50)
		r.eventually("a draft is left", func() bool { return strings.Contains(fmt.Sprint(r.files(0)), ".draft") })
		r.addShelf("")
		r.settings.Shelves[0].Retired = true
		r.must(r.settings.Save(r.home))
		r.eventually("it is retired", func() bool { return r.shelver.Status().Shelves[0].State == "retired" })
		r.must(store.PurgeShelves.Ask(r.disks[0]))
		if time.Sleep(5 * time.Minute); r.head.Shelved().PurgeDone > 0 || !strings.Contains(fmt.Sprint(r.shelver.Status().Problems), "m0:1 is retired") {
			t.Errorf("the purge has left %v: %v", r.files(0), r.shelver.Status().Problems)
		}
		r.shelves[0].data.SetHook(nil)
		r.eventually("the purge ends", func() bool { return r.head.Shelved().PurgeDone > 0 && len(r.files(0)) == 0 })
	})
}

func TestADayWithNoShelvesEndsTheKeeping(t *testing.T) {
	inRig(t, 0, 0, func(r *rig) {
		r.stop()
		r.goBackTo(r.disks[0])
		r.stopUpkeep()
		r.stopUpkeep = func() {}
		for _, want := range []bool{true, false} {
			time.Sleep(strayTime * 2 / 3)
			r.shelver.Start()
			if _, keeps := store.KeepFiles.In(r.disks[0]); keeps != want {
				t.Errorf("after %v the wish is there: %t", r.Now(), keeps)
			}
		}
	})
}
