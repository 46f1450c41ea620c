package salvage

import (
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

const records = 1500

// damagedFolder returns a node's folder, in which one segment has that many zeroed pages in a row, and that segment's name.
func damagedFolder(pages int) (home *vfs.Mem, segment string) {
	home = vfs.NewMem()
	data := vfs.Sub(home, "data")
	s := must(store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)}))
	check(mirror.RunAlone(data, rand.Reader, 0))
	ops := make([]store.Op, records)
	for i := range ops {
		ops[i].Record = must(record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","properties":{"datetime":"2020-01-01T00:00:00Z","a":"%x"}}`,
			i, []byte(rand.Text()+rand.Text()))))
	}
	must(s.Apply(ops))
	must(s.Maintain())
	check(s.Close())
	segment = home.Names()[slices.IndexFunc(home.Names(), func(name string) bool { return path.Ext(name) == ".seg" })]
	must(must(home.Open(segment)).WriteAt(make([]byte, pages*4096), 20*4096))
	return home.Clone(), segment
}

func TestAcceptLossMayBeCutShortAtAnyStep(t *testing.T) {
	home, segment := damagedFolder(6)
	firstRun := must(mirror.LastRun(vfs.Sub(home, "data")))
	var cutShort []*vfs.Mem
	home.SetHook(func(vfs.Op, string) error {
		cutShort = append(cutShort, home.Clone(), home.Crash(uint64(len(cutShort))))
		return nil
	})
	must(AcceptLoss(home, vfs.Sub(home, "data"), shelf.Access{}, rand.Reader))

	// start opens the store as a node does, and returns how many records it has.
	start := func(step int, disk *vfs.Mem) int64 {
		data := vfs.Sub(disk, "data")
		s := must(store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)}))
		defer s.Close()
		left := s.Stats().Records
		if left == records {
			return left
		}
		request, _ := vfs.ReadFile(disk, "accept-loss")
		if !strings.Contains(string(request), "\ntrue ") || must(mirror.LastRun(data)) == firstRun {
			t.Fatalf("step %d: records were given up, and the node or its mirror would not know", step)
		}
		if aside := path.Join(path.Dir(segment), store.AsidePrefix+path.Base(segment)); !slices.Contains(disk.Names(), aside) {
			t.Fatalf("step %d: the damaged file is not among %v", step, disk.Names())
		}
		return left
	}
	want := start(len(cutShort), home.Clone())
	if want == records || want < records/2 {
		t.Fatalf("%d records are left", want)
	}
	for step, disk := range cutShort {
		start(step, disk.Clone())
		must(AcceptLoss(disk, vfs.Sub(disk, "data"), shelf.Access{}, rand.Reader))
		if left := start(step, disk); left != want {
			t.Fatalf("step %d: %d records are left after a second attempt, and %d after one", step, left, want)
		}
	}
}

func TestAcceptLossGivesUpADamagedSwap(t *testing.T) {
	home, data := vfs.NewMem(), vfs.NewMem()
	check(vfs.WriteFile(data, datadir.SwapFile, []byte("damaged")))
	if damage := must(AcceptLoss(home, data, shelf.Access{}, rand.Reader)); len(damage) != 1 || mirror.FinishCopy(data) != nil {
		t.Errorf("it found %v, and left %v", damage, data.Names())
	}
}

func TestDamageThatCostsNoRecordLeavesEarlierTokensValid(t *testing.T) {
	home, segment := damagedFolder(1)
	damage := must(AcceptLoss(home, vfs.Sub(home, "data"), shelf.Access{}, rand.Reader))
	if request := must(vfs.ReadFile(home, "accept-loss")); len(damage) != 1 || strings.Contains(string(request), "gaps") {
		t.Errorf("after %v in %s, the request is %q", damage, segment, request)
	}
}
