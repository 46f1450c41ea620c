package backup

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestKnownVaultWithNoRoomForALock(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	for range 2 {
		a.grow()
		a.addTo(disk, Options{})
	}
	full := true
	disk.SetHook(func(op vfs.Op, name string) error {
		if full = full && (op != vfs.OpRemove || !strings.HasPrefix(name, backupsDir)); full && op == vfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := (Vault{Folder{disk}}).Add(t.Context(), a.Source, Options{Keep: 1}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("docs/known-issues.md should say otherwise: %v", err)
	}
	t.Log("fails as expected")
}

func TestKnownBackupThatEveryListingHides(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.grow()
	first := a.addTo(disk, Options{}).Name
	b := newArchive(t, "b")
	b.grow()
	_, err := Vault{mislisting{Folder{disk}, func(dir string, files map[string]int64) {
		if dir == backupsDir {
			without(files, "a@")
		}
	}}}.Add(t.Context(), b.Source, Options{Keep: 1})
	must(t, err)
	if _, err := a.recordsIn(disk, first); err == nil {
		t.Fatal("docs/known-issues.md should say otherwise")
	}
	t.Log("fails as expected")
}
