package mirror

import (
	"crypto/rand"
	"maps"
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
)

// halfSwapped returns the disk of a node as a kill would leave it at each step of putting a copy from its mirror in place.
func halfSwapped(t *testing.T, repair bool) (disks []*vfs.Mem, source *vfs.Mem) {
	source, behind := vfs.NewMem(), vfs.NewMem()
	for _, disk := range []*vfs.Mem{source, behind} {
		n, err := openNode(disk, false)
		must(t, err)
		must(t, RunAlone(disk, rand.Reader, 0))
		must(t, n.put("a", rand.Text()))
		must(t, n.store.Close())
	}
	behind.SetHook(func(vfs.Op, string) error {
		if slices.Contains(behind.Names(), datadir.SwapFile) {
			disks = append(disks, behind.Clone())
		}
		return nil
	})
	copyFiles(t, source, behind, repair)
	if len(disks) == 0 {
		t.Fatal("nothing was swapped")
	}
	return disks, source
}

// asAnEarlierRelease rewrites the swap on file as those wrote it.
func asAnEarlierRelease(t *testing.T, disk vfs.FS) {
	var s Swap
	must(t, vfs.LoadCBOR(disk, datadir.SwapFile, datadir.SwapFormat, &s))
	s.History = nil
	must(t, vfs.SaveCBOR(disk, datadir.SwapFile, datadir.SwapFormat, s))
}

func TestASwapThatWasCutShortIsFinished(t *testing.T) {
	for _, repair := range []bool{false, true} {
		disks, source := halfSwapped(t, repair)
		for step, disk := range disks {
			if must(t, FinishCopy(disk)); !maps.Equal(files(t, disk), files(t, source)) {
				t.Errorf("step %d: the folder is not the copy", step)
			}
		}
	}
}

// Earlier releases left a swap on file if they started without a mirror, and went on writing.
func TestASwapIsNeverCarriedOutOverLaterWrites(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		disks, _ := halfSwapped(t, false)
		for _, disk := range disks {
			if earlier {
				asAnEarlierRelease(t, disk)
			}
			n, err := openNode(disk, false)
			must(t, err)
			must(t, RunAlone(disk, rand.Reader, n.store.Seq()))
			must(t, n.put("later", "acknowledged"))
			must(t, n.store.Close())

			must(t, FinishCopy(disk))
			n, err = openNode(disk, false)
			must(t, err)
			if got := titles(t, n.store, "later"); len(got) != 1 || slices.Contains(disk.Names(), datadir.SwapFile) {
				t.Fatalf("the node holds %v, in %v", got, disk.Names())
			}
		}
	}
}

func TestADamagedSwapIsRepairedFromTheMirror(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		data := vfs.NewMem()
		p.startMirror(vfs.NewMem())
		n := p.startNode(data)
		must(t, n.put("a", "one"))
		n.stop()
		must(t, vfs.WriteFile(data, datadir.SwapFile, []byte("damaged")))
		p.startNode(data).want(t, map[string]string{"a": "one"})
		must(t, FinishCopy(data))
	})
}
