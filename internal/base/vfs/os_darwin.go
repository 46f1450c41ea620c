package vfs

import "golang.org/x/sys/unix"

// bypassCache keeps a descriptor's reads from filling the cache, and reports whether it could.
func bypassCache(fd int) bool {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1)
	return err == nil
}

// dropCache keeps later writes from filling the cache, which is the most that macOS offers.
func dropCache(fd int) { bypassCache(fd) }

// roomOn returns a filesystem's free bytes.
func roomOn(disk *unix.Statfs_t) int64 { return int64(disk.Bavail) * int64(disk.Bsize) }

// macOS has no call for either of these.
func (f *osFile) writeBehind() {}
func populate(pages)           {}
