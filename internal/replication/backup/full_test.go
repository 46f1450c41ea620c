package backup

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
)

func TestALowerKeepFreesAFullVaultIfItsLatestBackupIsSound(t *testing.T) {
	for _, c := range []struct {
		keep, left    int
		damaged, fits bool
	}{{keep: 0, left: 3}, {keep: 3, left: 3}, {keep: 1, left: 3, damaged: true}, {keep: 1, left: 1, fits: true}, {keep: 2, left: 2}} {
		a, disk := newArchive(t, "a"), vfs.NewMem()
		var earlier []string
		for range 3 {
			earlier = segmentsIn(disk)
			a.grow()
			a.addTo(disk, Options{})
		}
		for _, name := range segmentsIn(disk) {
			if c.damaged && !slices.Contains(earlier, name) {
				must(t, disk.Remove(name))
			}
		}
		full := true
		disk.SetHook(func(op vfs.Op, name string) error {
			if c.fits && op == vfs.OpRemove && strings.HasPrefix(name, backupsDir) {
				full = false
			}
			if full && op == vfs.OpCreate && strings.HasPrefix(name, poolDir) {
				return syscall.ENOSPC
			}
			return nil
		})
		a.grow()
		vault := Vault{Folder{disk}}
		added, err := vault.Add(t.Context(), a.Source, Options{Keep: c.keep})
		if left, _ := vault.Backups(t.Context(), "a"); len(left) != c.left || errors.Is(err, syscall.ENOSPC) == c.fits || c.fits && added.Removed != 3 {
			t.Fatalf("%+v: %v are left, after %d were removed: %v", c, left, added.Removed, err)
		}
		if c.fits {
			a.wantRecords(disk, "", 400)
		} else if !c.damaged {
			a.wantRecords(disk, "", 300)
		}
	}
}

func TestWhatAFailedBackupLeftIsRemovedFromAFullVault(t *testing.T) {
	a, disk, left := newArchive(t, "a"), vfs.NewMem(), poolDir+"/"+strings.Repeat("0", 64)
	a.grow()
	first := a.addTo(disk, Options{}).Name
	must(t, vfs.WriteFile(disk, left, nil))
	full := true
	disk.SetHook(func(op vfs.Op, name string) error {
		if full = full && (op != vfs.OpRemove || name != left); full && op == vfs.OpCreate && strings.HasPrefix(name, poolDir) {
			return syscall.ENOSPC
		}
		return nil
	})
	a.grow()
	a.wantRecords(disk, a.addTo(disk, Options{Keep: 2}).Name, 200)
	a.wantRecords(disk, first, 100)
}
