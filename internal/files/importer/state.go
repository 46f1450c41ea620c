package importer

import (
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/base/vfs"
)

const (
	// unfinishedOrders matches the files that a killed import leaves in the state folder.
	unfinishedOrders = "tidewater-order-*.new"
	// stateLife is how long those and backups are kept there.
	stateLife = 30 * 24 * time.Hour
)

// stateDir makes and returns the folder for what imports keep between runs. It follows the
// XDG Base Directory Specification, and is the temporary folder for a user with no home.
func stateDir() string {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); state == "" && err == nil {
		state = filepath.Join(home, ".local", "state")
	}
	if dir := filepath.Join(state, "tidewater"); state != "" && vfs.MakeDir(dir) == nil {
		return dir
	}
	return os.TempDir()
}

// expire removes the files of a folder that match a pattern and are older than stateLife.
func expire(dir, pattern string) {
	paths, _ := filepath.Glob(filepath.Join(dir, pattern)) // one that stays does no harm
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()) > stateLife {
			_ = os.Remove(path)
		}
	}
}
