package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Birth names a file by its inode and the moment at which it was made, or returns "" if there is no such file.
func Birth(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btim.Sec, stat.Btim.Nsec)
}
