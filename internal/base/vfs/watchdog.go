package vfs

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"
)

// ErrHung is the error of a sync that a Watchdog has stopped waiting for, and of each change until that sync ends.
var ErrHung = errors.New("the disk has not finished a sync for over 30 s. Check it: writes go on once it has")

const (
	// hungAfter is how long a sync may take, and a second more for each slowestRate bytes that are being synced.
	hungAfter   = 30 * time.Second
	slowestRate = 1 << 20
	// slowAfter is when a sync begins to count as slow.
	slowAfter = 3 * time.Second
)

// Watchdog makes a disk whose syncs hang into one that fails, which every caller can bear. A sync that has failed
// may always have saved its bytes after all, so it is safe to leave one running. It needs the real clock.
type Watchdog struct {
	// Hung, if not nil, is told of each sync that is given up.
	Hung func(error)

	syncing    atomic.Int64 // bytes
	slow, hung atomic.Int32 // syncs that are running
}

// Slow reports whether some sync has been running for seconds.
func (d *Watchdog) Slow() bool { return d.slow.Load() > 0 }

// Watch returns fs with its syncs watched.
func (d *Watchdog) Watch(fs FS) FS { return watchedFS{fs, d} }

// check refuses a change, which might hang as well, and could not be given up.
func (d *Watchdog) check(name string) error {
	if d.hung.Load() > 0 {
		return &fs.PathError{Op: "write", Path: name, Err: ErrHung}
	}
	return nil
}

func (d *Watchdog) sync(name string, bytes int64, sync func() error) error {
	if err := d.check(name); err != nil {
		return err
	}
	ended, together := make(chan error, 1), d.syncing.Add(bytes)
	defer d.syncing.Add(-bytes)
	go func() { ended <- sync() }()
	select {
	case err := <-ended:
		return err
	case <-time.After(slowAfter):
	}
	d.slow.Add(1)
	// It counts its looks and not the time, which may have passed while the process was paused.
	for waited := slowAfter; waited < hungAfter+time.Duration(together/slowestRate)*time.Second; waited += time.Second {
		select {
		case err := <-ended:
			d.slow.Add(-1)
			return err
		case <-time.After(time.Second):
			together = max(together, d.syncing.Load())
		}
	}
	d.hung.Add(1)
	go func() {
		<-ended //nolint:errcheck // its caller has been told that it failed
		d.hung.Add(-1)
		d.slow.Add(-1)
	}()
	err := &fs.PathError{Op: "sync", Path: name, Err: ErrHung}
	if d.Hung != nil {
		d.Hung(err)
	}
	return err
}

type watchedFS struct {
	FS
	dog *Watchdog
}

func (w watchedFS) Create(name string) (File, error) { return w.open(name, w.FS.Create) }
func (w watchedFS) Open(name string) (File, error)   { return w.open(name, w.FS.Open) }

func (w watchedFS) open(name string, open func(string) (File, error)) (File, error) {
	if err := w.dog.check(name); err != nil {
		return nil, err
	}
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: f, dog: w.dog, name: name}, nil
}

func (w watchedFS) Rename(oldName, newName string) error {
	if err := w.dog.check(newName); err != nil {
		return err
	}
	return w.FS.Rename(oldName, newName)
}

func (w watchedFS) Remove(name string) error {
	if err := w.dog.check(name); err != nil {
		return err
	}
	return w.FS.Remove(name)
}

func (w watchedFS) SyncDir(dir string) error {
	return w.dog.sync(dir, 0, func() error { return w.FS.SyncDir(dir) })
}

type watchedFile struct {
	File
	dog      *Watchdog
	name     string
	unsynced atomic.Int64 // bytes
}

func (f *watchedFile) admit(bytes int) error {
	f.unsynced.Add(int64(bytes))
	return f.dog.check(f.name)
}

func (f *watchedFile) Write(p []byte) (int, error) {
	if err := f.admit(len(p)); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f *watchedFile) WriteAt(p []byte, at int64) (int, error) {
	if err := f.admit(len(p)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, at)
}

func (f *watchedFile) Truncate(size int64) error {
	if err := f.admit(0); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func (f *watchedFile) Sync() error { return f.dog.sync(f.name, f.unsynced.Swap(0), f.File.Sync) }
