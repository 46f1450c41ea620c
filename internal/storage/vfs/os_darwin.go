package vfs

import "golang.org/x/sys/unix"

// changeTime returns when a file was last changed, or 0 if that is unknown.
func changeTime(fd int) int64 {
	var stat unix.Stat_t
	_ = unix.Fstat(fd, &stat)
	return stat.Ctim.Nano()
}

// bypassCache keeps a descriptor's reads from filling the cache.
func bypassCache(fd int) { _, _ = unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1) }
