package vfs

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync leaves out the file's timestamps, so that overwriting bytes in place
// needs no commit of the filesystem's journal.
func (f osFile) Sync() error {
	if err := unix.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}
