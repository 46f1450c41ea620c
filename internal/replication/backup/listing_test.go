package backup

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

// mislisting is a place whose listings leave out some files.
type mislisting struct {
	Place
	omit func(dir string, files map[string]int64)
}

func (m mislisting) List(ctx context.Context, dir string) (map[string]int64, error) {
	files, err := m.Place.List(ctx, dir)
	m.omit(dir, files)
	return files, err
}

// without leaves out the names that begin with a prefix.
func without(files map[string]int64, prefix string) {
	maps.DeleteFunc(files, func(name string, _ int64) bool { return strings.HasPrefix(name, prefix) })
}

func TestABadListingCostsNoBackupItsFiles(t *testing.T) {
	a, other, start := newArchive(t, "a"), newArchive(t, "other"), vfs.NewMem()
	other.grow()
	other.addTo(start, Options{})
	a.grow()
	first := a.addTo(start, Options{}).Name
	a.grow()
	try := func(omit func(listing int, files map[string]int64)) (listings int, _ error) {
		disk := start.Clone()
		added, err := Vault{mislisting{Folder{disk}, func(dir string, files map[string]int64) {
			if dir == backupsDir {
				omit(listings, files)
				listings++
			}
		}}}.Add(t.Context(), a.Source, Options{Keep: 2})
		a.wantRecords(disk, added.Name, 200)
		a.wantRecords(disk, first, 100)
		other.wantRecords(disk, "", 100)
		return listings, err
	}
	listings, err := try(func(int, map[string]int64) {})
	must(t, err)
	for bad := range listings {
		for _, prefix := range []string{"", "other", "a@" + first} {
			_, _ = try(func(listing int, files map[string]int64) {
				if listing == bad {
					without(files, prefix)
				}
			})
		}
	}
	if _, err := try(func(_ int, files map[string]int64) { clear(files) }); err == nil {
		t.Error("a place that lists no backup went unreported")
	}
}

func TestAListingThatLacksItsOwnLockStopsACommand(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.grow()
	lock, _ := json.Marshal(holder{"elsewhere", 7, time.Now(), ""})
	must(t, vfs.WriteFile(disk, locksDir+"/other", lock))
	_, err := Vault{mislisting{Folder{disk}, func(dir string, files map[string]int64) {
		if dir == locksDir {
			clear(files)
		}
	}}}.Add(t.Context(), a.Source, Options{Keep: 1})
	if err == nil || !slices.Equal(disk.Names(), []string{locksDir + "/other"}) {
		t.Errorf("beside another's lock it left %v: %v", disk.Names(), err)
	}
}
