package command

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
)

// replaceFile leaves the file as it was unless write succeeds. It follows symbolic links, keeps
// the file's permissions, and returns once the new content would survive a loss of power.
func replaceFile(path string, write func(io.Writer) error) error {
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; leave out --output to write to standard output", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if out, err := os.Stdout.Stat(); err == nil && old != nil && os.SameFile(old, out) {
		return fmt.Errorf("%s is the file that standard output goes to; leave out --output to write there", path)
	}
	if path, err = linkTarget(path); err != nil {
		return err
	}
	mode := fs.FileMode(0o666)
	if old != nil {
		mode = 0o600 // until it has the old file's group
	}
	removeAbandonedDrafts(path)
	f, err := createDraft(path, mode)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	locked, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0) // which keeps the lock once f is closed
	if err != nil {
		return errors.Join(err, f.Close())
	}
	defer unix.Close(locked)
	if err := errors.Join(write(f), keepAccess(f, old)); err != nil {
		return errors.Join(err, f.Close())
	}
	return publishDraft(f, path)
}

// writtenFile is what publishDraft needs of an os.File.
type writtenFile interface {
	io.Closer
	Name() string
	Sync() error
}

// publishDraft closes a draft and gives it its name. Some network disks report a failed write only at the close.
func publishDraft(f writtenFile, path string) error {
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return vfs.OS(filepath.Dir(path)).SyncDir(".")
}

// linkTarget follows symbolic links to their end, which need not exist. They must have no loop.
func linkTarget(path string) (string, error) {
	dir, name := filepath.Split(path)
	dir, err := filepath.EvalSymlinks(cmp.Or(dir, "."))
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, name)
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return path, nil
	}
	target, err := os.Readlink(path)
	if err != nil {
		return "", err
	}
	if !filepath.IsAbs(target) {
		target = dir + string(filepath.Separator) + target // Join would drop a .. that follows a link
	}
	return linkTarget(target)
}

// keepAccess gives a file the owner and the permissions of the one that it replaces, if there is one.
// If it cannot have that one's group, it gives its own group no more than everybody has.
func keepAccess(f *os.File, old fs.FileInfo) error {
	if old == nil {
		return nil
	}
	mode := old.Mode().Perm()
	if was, ok := old.Sys().(*syscall.Stat_t); ok && f.Chown(int(was.Uid), int(was.Gid)) != nil && f.Chown(-1, int(was.Gid)) != nil {
		mode &^= 0o070 &^ (mode << 3)
	}
	if info, err := f.Stat(); err == nil && info.Mode().Perm() == mode { // a disk that has no permissions may refuse to set them
		return nil
	}
	return f.Chmod(mode)
}
