package vfs

import (
	"fmt"
	"time"
)

// Stat is what a filesystem records of a file's past. A copy can take over only Written. The zero value is no file.
type Stat struct {
	Inode uint64
	// Generation tells apart files that had one inode in turn, or is 0.
	Generation uint32
	// Born is zero on a filesystem that keeps no such time.
	Born time.Time
	// Changed moves with each write, and also with a rename, a change of owner or mode, and a setting of Written.
	Changed, Written time.Time
}

// Birth names a file that has not been written or renamed since it was made. No copy has the same name, and a reboot keeps it.
// So does a change of owner or mode, unless the filesystem keeps no time of birth. It is "" for no file.
func (s Stat) Birth() string {
	switch {
	case s == Stat{}:
		return ""
	case s.Born.IsZero(): // many such filesystems also number their inodes afresh at each mount
		return fmt.Sprint("changed ", s.Generation, s.Changed.Unix(), s.Changed.Nanosecond())
	}
	return fmt.Sprint(s.Inode, s.Born.Unix(), s.Born.Nanosecond())
}
