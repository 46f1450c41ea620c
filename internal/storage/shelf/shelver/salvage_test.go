package shelver

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

func (r *rig) access() shelf.Access {
	return shelf.Access{Host: r, Wanted: func(logged layout.Setup) (layout.Setup, error) {
		wanted, _ := r.settings.Over(logged)
		return wanted, nil
	}}
}

// startOn starts the head and the mirror, which are stopped, on copies of one disk.
func (r *rig) startOn(disk *vfs.Mem) {
	r.disks = [2]*vfs.Mem{disk.Clone(), disk.Clone()}
	r.start()
}

func TestALostWriteRevivesNoShelvedRecordThatWasWrittenAgain(t *testing.T) {
	inRig(t, 2, 50, func(r *rig) {
		r.fill(600)
		var lost, later []store.Op
		for i, id := range []string{"r1", "r2", "r3", "r4", "r5", "r6"} {
			lost = append(lost, store.Op{Record: r.record(id, "to-be-damaged")})
			later = append(later, []store.Op{{Record: r.record(id, "")}, {Kind: store.Delete, ID: id}}[i%2])
		}
		r.stop()
		r.apply(lost...)
		r.apply(later...)
		disk := r.disks[0].Clone()
		for _, name := range disk.Names() {
			if content, _ := vfs.ReadFile(disk, name); strings.Contains(name, ".log") {
				r.must(vfs.WriteFile(disk, name, bytes.ReplaceAll(content, []byte("to-be-damaged"), []byte("it-is-damaged"))))
			}
		}
		r.stopShelf(0)
		r.stopShelf(1)
		if _, err := store.Salvage(disk, r.access(), nil); err == nil {
			r.Error("the salvage has done without the shelves")
		}
		r.startShelf(1)
		_, err := store.Salvage(disk, r.access(), nil)
		r.startOn(disk)
		r.must(err)
		r.compare(30)
	})
}

func TestTheTableOfACopyGetsItsSpareAtTheStart(t *testing.T) {
	inRig(t, 2, 50, func(r *rig) {
		r.fill(300)
		r.stop()
		for more := true; more; {
			more, _ = r.head.Tidy()
		}
		copied := vfs.NewMem()
		_, err := store.Copy(copied, r.disks[0], nil)
		r.startOn(copied)
		r.must(err)
		time.Sleep(time.Second)
		names := r.disks[0].Names()
		if table := names[slices.IndexFunc(names, func(name string) bool { return path.Ext(name) == ".shelved" })]; !slices.Contains(names, table+".spare") {
			r.Errorf("the store has %v", names)
		}
	})
}
