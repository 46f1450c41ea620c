package importer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ExpireSaved removes from a folder the old files in which syncs saved records.
func ExpireSaved(dir string) { expire(dir, backupPrefix+"*.ndjson") }

// SavedIn returns the paths of all such files in a folder, which need not exist.
func SavedIn(dir string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), backupPrefix) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}
