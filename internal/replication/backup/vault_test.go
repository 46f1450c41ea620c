package backup

import (
	"encoding/json"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

// archive is a running store.
type archive struct {
	Source
	*store.Store
	t *testing.T
}

func newArchive(t *testing.T, name string) archive {
	data := vfs.NewMem()
	s, err := store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)})
	must(t, err)
	return archive{Source{Home: vfs.NewMem(), Data: data, Archive: name, Word: Word{Given: true}}, s, t}
}

// grow writes a segment of 100 records.
func (a archive) grow() {
	var ops []store.Op
	for i := range 100 {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%s-%d-%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","n":%q}}`,
			a.Archive, a.Seq(), i, strings.Repeat("x", 3000)))
		must(a.t, err)
		ops = append(ops, store.Op{Record: r})
	}
	_, err := a.Apply(ops)
	must(a.t, err)
}

func (a archive) addTo(disk vfs.FS, o Options) Added {
	a.t.Helper()
	added, err := Vault{Folder{disk}}.Add(a.t.Context(), a.Source, o)
	must(a.t, err)
	return added
}

func (a archive) recordsIn(disk vfs.FS, name string) (int64, error) {
	data, vault := vfs.NewMem(), Vault{Folder{readOnly{disk}}}
	if name == "" {
		var err error
		if name, err = vault.Latest(a.t.Context(), a.Archive, nil); err != nil {
			return 0, err
		}
	}
	if _, err := vault.Restore(a.t.Context(), data, a.Archive, name, Shelves{}); err != nil {
		return 0, err
	}
	s, err := store.Open(store.Config{FS: vfs.Sub(data.Crash(1), datadir.StoreDir)})
	must(a.t, err)
	return s.Stats().Records, nil
}

func (a archive) wantRecords(disk vfs.FS, name string, want int64) {
	a.t.Helper()
	if got, err := a.recordsIn(disk, name); got != want {
		a.t.Fatalf("the backup %q has %d records of %d: %v", name, got, want, err)
	}
}

func segmentsIn(disk *vfs.Mem) (names []string) {
	for _, name := range disk.Names() {
		if path.Ext(name) == ".seg" {
			names = append(names, name)
		}
	}
	return names
}

func TestAVaultCopiesEachSegmentOnce(t *testing.T) {
	a, disk, written := newArchive(t, "a"), vfs.NewMem(), 0
	disk.SetHook(func(op vfs.Op, name string) error {
		if op == vfs.OpCreate && strings.Contains(name, ".seg") {
			written++
		}
		return nil
	})
	var names []string
	for range 3 {
		a.grow()
		names = append(names, a.addTo(disk, Options{}).Name)
	}
	for i, name := range append(names, "") {
		a.wantRecords(disk, name, 100*int64(min(i+1, 3)))
	}
	if written != 3 {
		t.Errorf("three segments were written %d times", written)
	}
}

func TestKeepRemovesOnlyWhatNoBackupHasAndACrashLosesNone(t *testing.T) {
	a, other, disk := newArchive(t, "a"), newArchive(t, "other"), vfs.NewMem()
	other.grow()
	other.addTo(disk, Options{})
	must(t, vfs.WriteFile(disk, poolDir+"/notes.txt", nil))
	for range 3 {
		a.grow()
		a.addTo(disk, Options{})
	}
	a.grow()
	for more := true; more; {
		more, _ = a.Tidy()
	}
	disk.SetHook(func(vfs.Op, string) error {
		for _, cutShort := range []*vfs.Mem{disk.Crash(1), disk.Crash(2), disk.Clone()} {
			names, _ := Vault{Folder{cutShort}}.Backups(t.Context(), "a")
			for _, name := range append(names, "") {
				if _, err := a.recordsIn(cutShort, name); err != nil {
					t.Errorf("after a crash: %v", err)
				}
			}
		}
		return nil
	})
	added := a.addTo(disk, Options{Keep: 1})
	disk.SetHook(nil)
	a.wantRecords(disk, "", 400)
	other.wantRecords(disk, "", 100)
	if _, err := vfs.ReadFile(disk, poolDir+"/notes.txt"); err != nil || added.Removed != 3 || len(segmentsIn(disk)) != 2 {
		t.Errorf("%d backups were removed, and these are left: %v", added.Removed, disk.Names())
	}
}

func TestDamageToAVaultIsRefusedAndVerifyMendsIt(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.grow()
	first := a.addTo(disk, Options{}).Name
	for _, name := range disk.Names() {
		lacking, rotten := disk.Clone(), disk.Clone()
		must(t, lacking.Remove(name))
		must(t, rotten.FlipBit(name, 100))
		for _, damaged := range []vfs.FS{lacking, rotten} {
			if _, err := a.recordsIn(damaged, first); err == nil {
				t.Errorf("damage to %s went unseen", name)
			}
			added, err := Vault{Folder{damaged}}.Add(t.Context(), a.Source, Options{Verify: true})
			if beyondRepair := damaged == rotten && path.Dir(name) == backupsDir; beyondRepair != (err != nil) {
				t.Errorf("after damage to %s: %v", name, err)
			}
			a.wantRecords(damaged, added.Name, 100)
		}
	}
}

func TestOneCommandAtATimeChangesAVault(t *testing.T) {
	a := newArchive(t, "a")
	a.grow()
	for age, refused := range map[time.Duration]bool{time.Minute: true, lockTime: false} {
		disk := vfs.NewMem()
		lock, _ := json.Marshal(holder{"elsewhere", 7, time.Now().Add(-age), ""})
		must(t, vfs.WriteFile(disk, locksDir+"/other", lock))
		if _, err := (Vault{Folder{disk}}).Add(t.Context(), a.Source, Options{}); refused != (err != nil) {
			t.Errorf("beside a lock that is %v old: %v", age, err)
		}
	}
}
