package config

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// backedUpFile has the places to which the folder was backed up, one a line. Its time of change is that of the last backup.
const backedUpFile = "backed-up"

// NoteBackup notes that a backup of the node or mirror in dir has just ended, in a bucket or a folder.
func NoteBackup(dir, place string) error {
	const mostPlaces = 1000
	places := append(slices.DeleteFunc(BackupPlaces(dir), func(p string) bool { return p == place }), place)
	path := filepath.Join(dir, backedUpFile)
	_ = os.Remove(path)                                                   // it may be another user's, and if it stays, making it fails
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644) //nolint:gosec // the node's user reads what root's backups have noted
	if err != nil {
		return err
	}
	_, _ = f.WriteString(strings.Join(places[max(len(places)-mostPlaces, 0):], "\n")) // on a full disk the time still counts
	return f.Close()
}

// BackupPlaces returns those that have been noted, the latest last.
func BackupPlaces(dir string) []string {
	f, err := os.OpenInRoot(dir, backedUpFile) // root may be the reader, and must follow no link out of the folder
	if err != nil {
		return nil
	}
	defer f.Close()
	text, _ := io.ReadAll(f)
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
}

// LastBackup returns when that was last noted, or the start of 1970.
func LastBackup(dir string) time.Time {
	if info, err := os.Stat(filepath.Join(dir, backedUpFile)); err == nil {
		return info.ModTime()
	}
	return time.Unix(0, 0)
}
