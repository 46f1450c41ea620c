package vfs

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ErrHung is the error of a change that a Watchdog has stopped waiting for, and of each other until that one ends.
var ErrHung = errors.New("the disk has not finished a write or a sync for over 30 s. Check it: writes go on once it has")

const (
	// hungAfter is how long a change may take, and a second more for each slowestRate bytes that are being synced.
	hungAfter   = 30 * time.Second
	slowestRate = 1 << 20
	// slowAfter is when a change begins to count as slow.
	slowAfter = 3 * time.Second
	// pieceBytes is the most that is written in one call.
	pieceBytes = 256 << 10
)

// Watchdog makes a disk whose changes hang into one that fails, which every caller can bear. A change that is given up
// may still take effect, but not after a later one, since those are refused until it ends. It needs the real clock.
type Watchdog struct {
	// Hung, if not nil, is told of each change that is given up.
	Hung func(error)

	syncing    atomic.Int64 // bytes
	slow, hung atomic.Int32 // changes that are running
}

// Slow reports whether some change has been running for seconds.
func (d *Watchdog) Slow() bool { return d.slow.Load() > 0 }

// Watch returns fs with its changes watched.
func (d *Watchdog) Watch(fs FS) FS { return watchedFS{fs, d} }

// change runs a call that may have to wait for so many bytes to reach the disk. Late, if not nil, follows its success after it was given up.
func (d *Watchdog) change(name string, bytes int64, call func() error, late func()) error {
	if d.hung.Load() > 0 {
		return &fs.PathError{Op: "write", Path: name, Err: ErrHung}
	}
	ended, together := make(chan error, 1), d.syncing.Add(bytes)
	defer d.syncing.Add(-bytes)
	go func() { ended <- call() }()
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
		if <-ended == nil && late != nil {
			late()
		}
		d.hung.Add(-1)
		d.slow.Add(-1)
	}()
	err := &fs.PathError{Op: "write", Path: name, Err: ErrHung}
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
	var f File
	err := w.dog.change(name, 0, func() (err error) {
		f, err = open(name)
		return err
	}, func() { _ = f.Close() })
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: f, dog: w.dog, name: name}, nil
}

func (w watchedFS) Rename(oldName, newName string) error {
	return w.dog.change(newName, 0, func() error { return w.FS.Rename(oldName, newName) }, nil)
}

func (w watchedFS) Remove(name string) error {
	return w.dog.change(name, 0, func() error { return w.FS.Remove(name) }, nil)
}

func (w watchedFS) SyncDir(dir string) error {
	return w.dog.change(dir, 0, func() error { return w.FS.SyncDir(dir) }, nil)
}

type watchedFile struct {
	File
	dog      *Watchdog
	name     string
	unsynced atomic.Int64 // bytes
}

// pieces hold copies of what is being written, since a caller may reuse or unmap its bytes once a write is given up.
var pieces = sync.Pool{New: func() any { return new([pieceBytes]byte) }}

func (f *watchedFile) write(p []byte, write func(piece []byte, done int) (int, error)) (done int, _ error) {
	buffer := pieces.Get().(*[pieceBytes]byte)
	for done < len(p) {
		piece, n := buffer[:min(pieceBytes, len(p)-done)], 0
		if !Touch(func() { copy(piece, p[done:]) }) {
			return done, &fs.PathError{Op: "write", Path: f.name, Err: syscall.EFAULT}
		}
		before := done
		err := f.dog.change(f.name, f.unsynced.Add(int64(len(piece))), func() (err error) {
			n, err = write(piece, before)
			return err
		}, nil)
		if errors.Is(err, ErrHung) {
			return done, err
		}
		if done += n; err != nil {
			return done, err
		}
	}
	pieces.Put(buffer)
	return done, nil
}

func (f *watchedFile) Write(p []byte) (int, error) {
	return f.write(p, func(piece []byte, _ int) (int, error) { return f.File.Write(piece) })
}

func (f *watchedFile) WriteAt(p []byte, at int64) (int, error) {
	return f.write(p, func(piece []byte, done int) (int, error) { return f.File.WriteAt(piece, at+int64(done)) })
}

// Close would wait for a write that hangs.
func (f *watchedFile) Close() error {
	closeOnce := sync.OnceValue(f.File.Close)
	err := f.dog.change(f.name, f.unsynced.Load(), closeOnce, nil)
	if errors.Is(err, ErrHung) {
		go func() { _ = closeOnce() }()
	}
	return err
}

func (f *watchedFile) Truncate(size int64) error {
	return f.dog.change(f.name, 0, func() error { return f.File.Truncate(size) }, nil)
}

func (f *watchedFile) Sync() error { return f.dog.change(f.name, f.unsynced.Swap(0), f.File.Sync, nil) }
