package backup

import (
	"context"
	"errors"
	"path"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
)

// postponing is a place that only notes which segments it is told to remove.
type postponing struct {
	Place
	owed *[]string
}

func (p postponing) Remove(ctx context.Context, name string) error {
	if path.Ext(name) != ".seg" {
		return p.Place.Remove(ctx, name)
	}
	*p.owed = append(*p.owed, name)
	return nil
}

func TestKnownLateDeleteThatBreaksABackup(t *testing.T) {
	a, b, disk := newArchive(t, "a"), newArchive(t, "b"), vfs.NewMem()
	a.grow()
	b.grow()
	must(t, disk.Remove(contentsPath("b", b.addTo(disk, Options{}).Name))) // as if it had been interrupted
	var owed []string
	_, err := Vault{postponing{Folder{disk}, &owed}}.Add(t.Context(), a.Source, Options{Keep: 1})
	must(t, err)
	name := b.addTo(disk, Options{}).Name
	for _, file := range owed {
		must(t, disk.Remove(file))
	}
	if _, err := b.recordsIn(disk, name); err == nil {
		t.Fatal("docs/known-issues.md should say otherwise")
	}
	t.Log("fails as expected")
}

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
