package importer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
)

// ExpireSaved removes from a folder the old files in which syncs saved records.
func ExpireSaved(dir string) {
	expire(dir, backupPrefix+"*.ndjson")
	expire(dir, replacedPrefix+"*.ndjson")
}

// SavedIn returns the paths of all such files in a folder, which need not exist.
func SavedIn(dir string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), backupPrefix) || strings.HasPrefix(e.Name(), replacedPrefix) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}

// folderNotes begins the name of a file in the state folder that has the path of another folder, in which this user's syncs have saved records.
func folderNotes() string { return fmt.Sprintf("tidewater-saved-in-%d-", os.Getuid()) }

// noteFolder lets SavedFor find the copies in a folder that the user has chosen.
func noteFolder(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS(stateDir()), folderNotes()+sourceKey(dir, ""), []byte(dir))
}

// SavedFor returns the paths of the files in which this user's commands have saved records of an archive, in whichever folder.
func SavedFor(archive string) (paths []string, err error) {
	state := stateDir()
	dirs, own := []string{state}, regexp.MustCompile(`^`+backupPrefix+regexp.QuoteMeta(archive)+`-\d{8}-\d{6}-\d+\.ndjson$`)
	notes, _ := copiesIn(state, folderNotes())
	for _, note := range notes {
		dir, unread := os.ReadFile(filepath.Join(state, note.Name()))
		dirs, err = append(dirs, string(dir)), errors.Join(err, unread)
	}
	for _, dir := range dirs {
		all, unread := SavedIn(dir)
		paths, err = append(paths, slices.DeleteFunc(all, func(path string) bool { return !own.MatchString(filepath.Base(path)) })...), errors.Join(err, unread)
	}
	return paths, err
}

// A followed source may change at every read, so the copies of what it has replaced could fill the disk long before they expire.
const mostCopies, mostCopyBytes = 1000, 1 << 30

// copiesIn returns a folder's files with a prefix, oldest first, and their size.
func copiesIn(dir, prefix string) (files []fs.FileInfo, size int64) {
	entries, _ := os.ReadDir(dir) // a folder that cannot be read fails the next copy
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), prefix) {
			continue
		}
		if info, err := e.Info(); err == nil {
			files, size = append(files, info), size+info.Size()
		}
	}
	slices.SortStableFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return files, size
}

// dropOlder removes the oldest other copies with this one's prefix while they are too many, or too large for the room that the disk has left.
func (b *backup) dropOlder(room int64) {
	dir, own := filepath.Split(b.path())
	files, size := copiesIn(dir, b.prefix)
	for i, f := range files {
		if f.Name() != own && (len(files)-i > mostCopies || size > min(mostCopyBytes, room/2)) {
			_ = os.Remove(filepath.Join(dir, f.Name())) // one that stays expires
			size -= f.Size()
		}
	}
}

// checkRoom refuses a further copy once those of deleted records, which never go early, have taken half of the disk's room.
func checkRoom(dir string, room int64) error {
	if _, size := copiesIn(dir, backupPrefix); size > room {
		return fmt.Errorf("the copies in %s take %d MiB, which is more than the disk has left; move or remove some", dir, size>>20)
	}
	return nil
}
