package backup

import (
	"crypto/rand"
	"slices"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/storage/store"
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
		for _, cutShort := range []*vfs.Mem{saved.Crash(1), saved.Clone()} {
			if label, err := Restore(t.Context(), vfs.NewMem(), cutShort, "a", Shelves{}); err == nil && label.Seq != 1 {
				t.Fatal("an unfinished backup was restored")
			}
		}
		return nil
	})
	_, err = Make(t.Context(), saved, Source{Home: readOnly{vfs.NewMem()}, Data: readOnly{data}, Archive: "a", Word: Word{Given: true}})
	must(t, err)

	restored := vfs.NewMem()
	_, err = Restore(t.Context(), restored, readOnly{saved.Crash(2)}, "a", Shelves{})
	must(t, err)
	if seq, err := datadir.Verify(restored.Crash(3)); seq != 1 || len(restored.Names()) != len(slices.DeleteFunc(data.Names(), store.IsSpare)) {
		t.Fatalf("restored %v up to write %d: %v", restored.Names(), seq, err)
	}
	for _, name := range saved.Names() {
		lacking, rotten := saved.Clone(), saved.Clone()
		must(t, lacking.Remove(name))
		must(t, rotten.FlipBit(name, 100))
		for _, damaged := range []vfs.FS{lacking, rotten} {
			if _, err := Restore(t.Context(), vfs.NewMem(), damaged, "a", Shelves{}); err == nil {
				t.Errorf("damage to %s went unseen", name)
			}
		}
	}
}

// opening is a disk that calls a function before a file is opened.
type opening struct {
	vfs.FS
	before func(name string)
}

func (o opening) OpenRead(name string) (vfs.File, error) {
	o.before(name)
	return o.FS.OpenRead(name)
}

// The node takes a write and restarts, at each step of a backup. Its state must not then tell of a run that began after the backup's last write.
func TestABackupIsOfOneRun(t *testing.T) {
	r, err := record.Parse([]byte(`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`))
	must(t, err)
	for step, restarted := 0, true; restarted; step++ {
		data, saved, left := vfs.NewMem(), vfs.NewMem(), step
		s, err := store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)})
		must(t, err)
		start := func() {
			must(t, mirror.RunAlone(data, rand.Reader, s.Seq()))
			must(t, vfs.SaveCBOR(data, datadir.WitnessFile, 2, map[string]uint64{"Started": s.Seq()}))
		}
		start()
		restarted = false
		label, err := copyOneRun(saved, opening{data, func(string) {
			if left--; left == -1 {
				_, err := s.Apply([]store.Op{{Record: r}})
				must(t, err)
				start()
				restarted = true
			}
		}}, store.Copier{})
		must(t, err)
		var state map[string]uint64
		if must(t, vfs.LoadCBOR(saved, datadir.WitnessFile, 2, &state)); state["Started"] > label.Seq {
			t.Errorf("step %d: the backup ends at write %d, and tells of a run from write %d", step, label.Seq, state["Started"])
		}
	}
}
