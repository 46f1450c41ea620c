package mirror

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
)

// twoAges returns the node's and the mirror's disks at two moments of one session, with that many writes between.
func twoAges(t *testing.T, p *pair, writes int) (old, current [2]*vfs.Mem, want map[string]string) {
	current = [2]*vfs.Mem{vfs.NewMem(), vfs.NewMem()}
	p.startMirror(current[1])
	n := p.startNode(current[0])
	for _, id := range []string{stateID, "bulk", "a"} {
		must(t, n.put(id, "old"))
	}
	old = [2]*vfs.Mem{current[0].Clone(), current[1].Clone()}
	for i := range writes {
		must(t, n.put("a", fmt.Sprint("v", i)))
	}
	want = n.read(t)
	n.stop()
	p.stopMirror()
	return old, current, want
}

// eachFlip yields the disk with one bit flipped, in each file and in each of its first sectors in turn.
func eachFlip(t *testing.T, disk *vfs.Mem, yield func(name string, damaged *vfs.Mem)) {
	for _, name := range disk.Names() {
		for sector := range uint64(map[bool]int{true: 8, false: 1}[strings.HasSuffix(name, ".log")]) {
			damaged := disk.Clone()
			must(t, damaged.FlipBit(name, 8*(sector*vfs.SectorSize+20)))
			if _, err := datadir.Verify(damaged); err != nil { // most of a log's unused room is never read
				yield(name, damaged)
			}
		}
	}
}

func TestAnOldCopyNeverReplacesANewerDamagedOne(t *testing.T) {
	for _, c := range []struct{ writes, acknowledged int }{{writes: 4}, {writes: 1, acknowledged: 3}} {
		withPair(t, func(t *testing.T, p *pair) {
			old, current, _ := twoAges(t, p, c.writes)
			for side := range 2 {
				eachFlip(t, current[side], func(name string, damaged *vfs.Mem) {
					disks := [2]*vfs.Mem{old[0].Clone(), old[1].Clone()}
					disks[side] = damaged
					before := files(t, damaged)
					p.startMirror(disks[1])
					cfg := p.config(disks[0])
					cfg.acknowledged = uint64(c.acknowledged)
					if _, err := p.tryNode(cfg); err == nil || !strings.Contains(err.Error(), "neither was changed") {
						t.Fatalf("%+v, %s damaged on side %d: %v", c, name, side, err)
					}
					if p.stopMirror(); !maps.Equal(files(t, damaged), before) {
						t.Fatalf("%s: the newer copy was changed", name)
					}
				})
			}
		})
	}
}

func TestACurrentCopyRepairsAndTheDamagedFileIsKept(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		_, current, want := twoAges(t, p, 4)
		for side := range 2 {
			eachFlip(t, current[side], func(name string, damaged *vfs.Mem) {
				disks := [2]*vfs.Mem{current[0].Clone(), current[1].Clone()}
				disks[side] = damaged
				for range 2 { // a later session leaves the kept file alone
					p.startMirror(disks[1])
					cfg := p.config(disks[0])
					cfg.acknowledged = 6
					n, err := p.tryNode(cfg)
					must(t, err)
					n.want(t, want)
					n.stop()
				}
				if p.stopMirror(); len(setAside(t, damaged, name)) != 1 || len(setAside(t, disks[1-side], name)) != 0 {
					t.Fatalf("after the repair of %s: %v and %v", name, damaged.Names(), disks[1-side].Names())
				}
			})
		}
	})
}

func TestANewerFormatIsNotRepaired(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		_, current, _ := twoAges(t, p, 1)
		must(t, current[0].FlipBit(datadir.HistoryFile, 99))
		must(t, vfs.Save(current[0], "store/catalogue", 999, nil))
		p.startMirror(current[1])
		current[0].SetHook(func(op vfs.Op, name string) error { t.Errorf("%s %s", op, name); return nil })
		if _, err := p.tryNode(p.config(current[0])); !errors.Is(err, vfs.ErrNewerFormat) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestAnOldNodeKeepsAMirrorWhoseCatalogueIsDamagedAndWhoseLogIsEmpty(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		old, current, _ := twoAges(t, p, 4)
		for _, name := range current[1].Names() {
			if strings.HasSuffix(name, ".log") {
				must(t, current[1].Remove(name))
			}
		}
		must(t, current[1].FlipBit("store/catalogue", 8*20))
		ours, err := folder{old[0]}.survey()
		must(t, err)
		theirs, err := folder{current[1]}.survey()
		must(t, err)
		if _, err := mirrorLeads(ours, theirs, ours.Seq+4); err == nil {
			t.Errorf("a node at write %d may replace %+v", ours.Seq, theirs)
		}
	})
}

func TestBatchesThatALaterRunWentOnWithoutDoNotMakeADiskTheNewer(t *testing.T) {
	first := Run{ID: "first", Sessions: 1}
	withFailed := &survey{History: History{Runs: []Run{first}}, Seq: 2}
	wentOn := &survey{History: History{Runs: []Run{first, {ID: "second", Start: 1, Sessions: 1}}}, Seq: 1}
	if leads, err := mirrorLeads(withFailed, wentOn, 1); !leads || err != nil {
		t.Errorf("the node keeps its failed write: %v", err)
	}
	if leads, _ := mirrorLeads(wentOn, withFailed, 1); leads {
		t.Error("the node takes the mirror's failed write")
	}
}
