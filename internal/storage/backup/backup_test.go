package backup

import (
	"syscall"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readOnly is a disk that opens nothing for writing.
type readOnly struct{ vfs.FS }

func (readOnly) Open(string) (vfs.File, error)   { return nil, syscall.EROFS }
func (readOnly) Create(string) (vfs.File, error) { return nil, syscall.EROFS }

func TestOnlyAWholeBackupIsRestored(t *testing.T) {
	data, saved := vfs.NewMem(), vfs.NewMem()
	s, err := store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)})
	must(t, err)
	r, err := record.Parse([]byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`))
	must(t, err)
	_, err = s.Apply([]store.Op{{Record: r}})
	must(t, err)
	for _, name := range datadir.StateFiles() {
		must(t, vfs.SaveCBOR(data, name, 1, nil))
	}
	saved.SetHook(func(vfs.Op, string) error {
		if label, err := Restore(vfs.NewMem(), saved.Crash(1), "a"); err == nil && label.Seq != 1 {
			t.Fatal("an unfinished backup was restored")
		}
		return nil
	})
	_, err = Make(saved, readOnly{vfs.NewMem()}, readOnly{data}, "a")
	must(t, err)

	restored := vfs.NewMem()
	_, err = Restore(restored, readOnly{saved.Crash(2)}, "a")
	must(t, err)
	if seq, err := datadir.Verify(restored.Crash(3)); seq != 1 || len(restored.Names()) != len(data.Names()) {
		t.Fatalf("restored %v up to write %d: %v", restored.Names(), seq, err)
	}
	for _, name := range saved.Names() {
		lacking, rotten := saved.Clone(), saved.Clone()
		must(t, lacking.Remove(name))
		must(t, rotten.FlipBit(name, 100))
		for _, damaged := range []vfs.FS{lacking, rotten} {
			if _, err := Restore(vfs.NewMem(), damaged, "a"); err == nil {
				t.Errorf("damage to %s went unseen", name)
			}
		}
	}
}
