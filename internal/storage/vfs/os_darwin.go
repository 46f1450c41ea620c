package vfs

import "golang.org/x/sys/unix"

// bypassCache keeps a descriptor's reads from filling the cache.
func bypassCache(fd int) { _, _ = unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1) }
