package node

import (
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
)

func TestAVersionIsShownOnlyOnceItIsSaved(t *testing.T) {
	home := vfs.NewMem()
	show := func(s *shownVersions, version uint64) (own, other Member, err error) {
		members := []Member{{key: "1", Archive: "own", Version: version}, {key: "2", Archive: "other", Version: version, Synced: true}}
		err = s.settle(members, "own")
		return members[0], members[1], err
	}
	start := func() *shownVersions {
		s := &shownVersions{home: home}
		if err := s.load(); err != nil {
			t.Fatal(err)
		}
		return s
	}
	if _, other, err := show(start(), 5); err != nil || other.Version != 5 || !other.Synced {
		t.Fatalf("%+v, %v", other, err)
	}
	if _, other, err := show(start(), 4); err != nil || other.Version != 5 || other.Synced {
		t.Errorf("after a restart, with an earlier manifest: %+v, %v", other, err)
	}
	unwritable, noFolder := start(), t.TempDir()+"/file"
	unwritable.home = vfs.OS(noFolder)
	if err := vfs.CreateOnce(noFolder, nil); err != nil {
		t.Fatal(err)
	}
	if own, other, err := show(unwritable, 6); err == nil || other.Version != 5 || own.Version != 6 {
		t.Errorf("when it cannot be saved: %+v, %+v, %v", own, other, err)
	}
	if err := vfs.WriteFile(home, datadir.ShownFile, []byte("damaged")); err != nil {
		t.Fatal(err)
	}
	damaged := &shownVersions{home: home}
	if damaged.load() == nil {
		t.Error("damage is not reported")
	}
	if _, other, err := show(damaged, 4); err != nil || other.Version != 4 {
		t.Errorf("after damage: %+v, %v", other, err)
	}
}

// A beat from after the start confirms a member's version, though the manifest that has arrived may be an earlier one.
func TestAVersionIsShownNoLowerByTheNextProcess(t *testing.T) {
	home := vfs.NewMem()
	for _, held := range []uint64{5, 4} {
		n := newHost(home, slog.New(slog.DiscardHandler))
		n.shown.loadedAt = n.shown.loadedAt.Add(-time.Minute)
		list := func() []Member { return []Member{{key: "2", Archive: "other", Version: held, Known: true}} }
		if shown := n.settled(list, "own", true)[0].Version; shown != 5 {
			t.Errorf("a process that holds version %d shows %d", held, shown)
		}
	}
}
