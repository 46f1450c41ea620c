package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func (root osFS) Birth(name string) string {
	var stat unix.Stat_t
	if unix.Stat(root.in(name), &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btim.Sec, stat.Btim.Nsec)
}
