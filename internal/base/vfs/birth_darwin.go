package vfs

import (
	"time"

	"golang.org/x/sys/unix"
)

func (root osFS) Stat(name string) Stat {
	var s unix.Stat_t
	if unix.Stat(root.in(name), &s) != nil {
		return Stat{}
	}
	return Stat{Inode: s.Ino, Born: time.Unix(s.Btim.Unix()), Changed: time.Unix(s.Ctim.Unix()), Written: time.Unix(s.Mtim.Unix())}
}
