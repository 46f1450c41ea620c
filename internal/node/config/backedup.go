package config

import (
	"os"
	"path/filepath"
	"time"
)

// backedUpFile is empty. Its time of change is that of the folder's last backup.
const backedUpFile = "backed-up"

// NoteBackup notes that a backup of the node or mirror in dir has just ended.
func NoteBackup(dir string) error {
	path := filepath.Join(dir, backedUpFile)
	_ = os.Remove(path) // it may be another user's, and if it stays, making it fails
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

// LastBackup returns when that was last noted, or the start of 1970.
func LastBackup(dir string) time.Time {
	if info, err := os.Stat(filepath.Join(dir, backedUpFile)); err == nil {
		return info.ModTime()
	}
	return time.Unix(0, 0)
}
