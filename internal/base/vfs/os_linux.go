package vfs

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync leaves out the file's timestamps, so that overwriting bytes in place
// needs no commit of the filesystem's journal.
func (f *osFile) Sync() error {
	err := uninterrupted(unix.Fdatasync, int(f.Fd()))
	if lost := f.lost.Swap(nil); lost != nil {
		err = *lost
	}
	if err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

// writeBehind waits for what the disk was given of the file, and gives it the rest. Linux reports a failed write only
// once, so that is kept. A system that refuses the call has lost nothing.
func (f *osFile) writeBehind() {
	err := uninterrupted(func(fd int) error {
		return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	}, int(f.Fd()))
	if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, fs.ErrPermission) {
		f.lost.Store(&err)
	}
}

// populate waits for some mapped pages. Linux before 5.14 refuses.
func populate(p pages) { p.advise(unix.MADV_POPULATE_READ) }

// uninterrupted repeats a call that a signal cut short, as package os does. The
// runtime sends signals all the time, and some filesystems let them end a sync.
func uninterrupted(call func(fd int) error, fd int) error {
	for {
		if err := call(fd); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// bypassCache sends a descriptor's reads to the disk, and reports whether it could. A filesystem that refuses goes on
// using its cache.
func bypassCache(fd int) bool {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// dropCache frees the memory that caches a synced file. Only speed depends on it.
func dropCache(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }

// roomOn returns a filesystem's free bytes. Linux counts blocks of Frsize; Bsize is only the best size for a transfer.
func roomOn(disk *unix.Statfs_t) int64 { return int64(disk.Bavail) * disk.Frsize }
