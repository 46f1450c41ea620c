package node

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/witness"
)

// runtimeFolder returns a folder in the machine's memory for the node in dir, or nil if there is none that only this user can write.
// It lies in the one that a service manager names, or else in the shared memory.
func runtimeFolder(dir string, key ed25519.PublicKey) vfs.FS {
	base, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	if base == "" {
		base = "/dev/shm"
	}
	base = filepath.Join(base, fmt.Sprint("tidewater-", os.Geteuid()))
	var disk unix.Statfs_t
	if unix.Statfs(filepath.Dir(base), &disk) != nil || disk.Type != unix.TMPFS_MAGIC {
		return nil
	}
	_ = os.Mkdir(base, 0o700) // it may be there, and is tested either way
	info, err := os.Lstat(base)
	if err != nil || info.Mode() != os.ModeDir|0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil
	}
	if dir, err = filepath.EvalSymlinks(dir); err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		return nil
	}
	own := filepath.Join(base, fmt.Sprintf("%016x", xxh3.HashString(string(key)+dir)))
	if os.Mkdir(own, 0o700) == nil {
		sweepBeside(own)
	}
	return vfs.OS(own)
}

// sweepBeside gives back the memory of nodes that had long stopped when a folder was made. One that is swept while it runs leaves nothing to resume from.
func sweepBeside(own string) {
	made, err := os.Stat(own)
	if err != nil {
		return
	}
	base := filepath.Dir(own)
	folders, _ := os.ReadDir(base)
	for _, folder := range folders {
		if info, err := folder.Info(); err == nil && made.ModTime().Sub(info.ModTime()) > 6*witness.ResumeWithin {
			_ = os.RemoveAll(filepath.Join(base, folder.Name()))
		}
	}
}
