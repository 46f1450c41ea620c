package vfs

import (
	"sync/atomic"
	"time"
)

// A disk serves its requests in order. So while searches need it, scans read little at a time and pause while the searches
// are behind, and large files are written out bit by bit and not all at their sync.

// Searches is the reads that others give way to.
type Searches interface {
	// Behind reports whether they are queueing for the disk.
	Behind() bool
	// NeedDisk reports whether any has gone to the disk in the last few seconds.
	NeedDisk() bool
}

var searches atomic.Pointer[Searches]

// GiveWayTo holds for the whole process.
func GiveWayTo(s Searches) { searches.Store(&s) }

// giveWay pauses while searches are behind, but not for long: writes may be waiting for the caller.
func giveWay() {
	const pause, mostPauses = 10 * time.Millisecond, 10
	for s, n := searches.Load(), 0; s != nil && n < mostPauses && (*s).Behind(); n++ {
		time.Sleep(pause)
	}
}

// writeBehindBytes is how much of a file the disk is given at a time. An ordinary one takes 16 ms for it.
const writeBehindBytes = 2 << 20

// Write waits now and then for the disk to take what came before, if searches need it.
func (f *osFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.unsent.Add(int64(n)) >= writeBehindBytes {
		f.unsent.Store(0)
		if s := searches.Load(); s != nil && (*s).NeedDisk() {
			f.writeBehind()
		}
	}
	return n, err
}
