package vfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
)

// Reserve is a file that holds disk space back, and gives it up to the writes that a full disk must still take.
type Reserve struct {
	fs   FS
	name string
	mu   sync.Mutex   // held while the file changes
	size atomic.Int64 // what the file is known to have
}

// reserveStep is how much a Reserve takes or gives at a time.
const reserveStep = 32 << 10

// NewReserve returns the reserve in a file, which need not exist.
func NewReserve(fs FS, name string) *Reserve { return &Reserve{fs: fs, name: name} }

// Fill grows the reserve to at least that many bytes, or as far as the disk allows.
func (r *Reserve) Fill(bytes int64) error {
	if r.size.Load() >= bytes {
		return nil
	}
	err := r.change(func(f File, size int64) (int64, error) {
		noise := make([]byte, reserveStep) // which no filesystem can compress
		for ; size < bytes; size += reserveStep {
			_, _ = rand.Read(noise) // never fails
			if _, err := f.WriteAt(noise, size); err != nil {
				return size, err
			}
		}
		return size, nil
	})
	if err != nil {
		return fmt.Errorf("keep room for deletes: %w", err)
	}
	return nil
}

// Insist repeats a call for as long as it lacks room, and the reserve has more than leave to give.
func (r *Reserve) Insist(leave int64, call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.ENOSPC) || !r.give(leave) {
			return err
		}
	}
}

// give frees some space unless that would leave less than floor, and reports whether it did.
func (r *Reserve) give(floor int64) bool {
	return r.change(func(f File, size int64) (int64, error) {
		if size <= floor {
			return size, syscall.ENOSPC
		}
		size = max(size-reserveStep, floor)
		return size, errors.Join(f.Truncate(size), f.Sync())
	}) == nil
}

func (r *Reserve) change(resize func(f File, size int64) (int64, error)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, err := r.fs.Open(r.name)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = r.fs.Create(r.name)
	}
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err == nil {
		size, err = resize(f, size)
	}
	r.size.Store(size)
	return errors.Join(err, f.Close())
}

// Backing returns fs, except that a file for which the disk has no room may draw on the reserve.
// Share says of a name whether it may, and how much of the reserve it must leave.
func (r *Reserve) Backing(fs FS, share func(name string) (leave int64, may bool)) FS {
	return backedFS{fs, r, share}
}

type backedFS struct {
	FS
	reserve *Reserve
	share   func(name string) (leave int64, may bool)
}

func (b backedFS) Create(name string) (File, error) { return b.open(name, b.FS.Create) }
func (b backedFS) Open(name string) (File, error)   { return b.open(name, b.FS.Open) }

func (b backedFS) open(name string, open func(string) (File, error)) (File, error) {
	leave, may := b.share(name)
	if !may {
		return open(name)
	}
	f := &backedFile{reserve: b.reserve, leave: leave}
	err := f.insist(func() (err error) {
		f.File, err = open(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

type backedFile struct {
	File
	reserve *Reserve
	leave   int64
}

func (f *backedFile) insist(call func() error) error { return f.reserve.Insist(f.leave, call) }

func (f *backedFile) Write(p []byte) (done int, err error) {
	err = f.insist(func() error {
		n, err := f.File.Write(p[done:])
		done += n
		return err
	})
	return done, err
}

func (f *backedFile) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.insist(func() (err error) {
		n, err = f.File.WriteAt(p, at)
		return err
	})
	return n, err
}
