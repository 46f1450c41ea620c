package shelver

import (
	"strings"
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
