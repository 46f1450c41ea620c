package vfs

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// getGeneration is FS_IOC_GETVERSION, which package unix lacks. It is FS_IOC_GETFLAGS in the group 'v'.
const getGeneration = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8

func (root osFS) Stat(name string) Stat {
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, root.in(name), 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &x) != nil {
		return Stat{}
	}
	at := func(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }
	s := Stat{Inode: x.Ino, Changed: at(x.Ctime), Written: at(x.Mtime)}
	if x.Mask&unix.STATX_BTIME != 0 {
		s.Born = at(x.Btime)
	} else if f, err := os.Open(root.in(name)); err == nil { // the times of ext3 count only whole seconds
		defer f.Close()
		s.Generation, _ = unix.IoctlGetUint32(int(f.Fd()), getGeneration)
	}
	return s
}
