package store

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/base/vfs"
)

// folder is the store's directory. It numbers new files, writes segments, and knows which files may go.
type folder struct {
	fs   vfs.FS
	wake func()

	lastFile atomic.Uint64
	full     atomic.Bool // the last segment to be written found no room
	unsaved  atomic.Bool // the catalogue on disk may be out of date
	garbage  []string    // files to remove after the next save of the catalogue; guarded by the turn
}

// nextNumber returns one that no file has had.
func (d *folder) nextNumber() uint64 { return d.lastFile.Add(1) }

// numberAfter has new files numbered after those in names.
func (d *folder) numberAfter(names []string) {
	for _, name := range names {
		d.lastFile.Store(max(d.lastFile.Load(), fileNumber(name)))
	}
}

// discard removes files that nothing names, and their spares. The next Open or purge gets those that it cannot.
func (d *folder) discard(names ...string) {
	for _, name := range names {
		_ = d.fs.Remove(spareOf(name))
		_ = d.fs.Remove(name)
	}
}

// retireLocked notes that the catalogue is out of date, and which files go with it.
func (d *folder) retireLocked(names ...string) {
	d.garbage = append(d.garbage, names...)
	d.unsaved.Store(true)
}

// takeGarbageLocked begins a save of the catalogue. It returns the files that may go once that is durable.
func (d *folder) takeGarbageLocked() []string {
	garbage := d.garbage
	d.garbage = nil
	d.unsaved.Store(false)
	return garbage
}

// isGarbageLocked reports whether a file waits for the next save of the catalogue.
func (d *folder) isGarbageLocked(name string) bool { return slices.Contains(d.garbage, name) }
