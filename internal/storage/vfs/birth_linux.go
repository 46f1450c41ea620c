package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Birth names a file by its inode and the moment at which that was made, which no copy shares, and which a rename, a
// change of owner and a reboot all keep. It returns "" if there is no such file, or its filesystem keeps no such moment.
func Birth(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
