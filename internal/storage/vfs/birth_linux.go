package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func (root osFS) Birth(name string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, root.in(name), 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
