package vfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
)

// NoRoom reports whether err says that the disk, or the user's share of it, has no more bytes or no more files.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Reserve holds disk space back, and gives it up to the writes that a full disk must still take. The bytes are in one
// file. A disk can also run out of files, so a folder beside that has some empty ones.
type Reserve struct {
	fs   FS
	name string
	// mu is held while the files change, and until the call that has been given room has used it.
	mu     sync.Mutex
	whole  atomic.Int64 // the bytes that it is known to have, or 0 if it may lack any empty file
	wanted atomic.Int64 // the bytes that Fill was last asked for
}

const (
	// reserveStep is how much a Reserve takes or gives at a time.
	reserveStep = 32 << 10
	// reservedFiles is more than a start and a flush's new log create at once.
	reservedFiles = 8
)

// NewReserve returns the reserve in a file, which need not exist.
func NewReserve(fs FS, name string) *Reserve { return &Reserve{fs: fs, name: name} }

// ReservedFilesSuffix ends the name of the folder with a Reserve's empty files.
const ReservedFilesSuffix = "-files"

func (r *Reserve) filesDir() string { return r.name + ReservedFilesSuffix }

// Fill grows the reserve to at least that many bytes, or as far as the disk allows.
func (r *Reserve) Fill(bytes int64) error {
	if r.wanted.Store(bytes); r.whole.Load() >= bytes {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := errors.Join(r.takeFiles(), r.resize(func(f File, size int64) error { return grow(f, size, bytes) })); err != nil {
		return fmt.Errorf("keep room for deletes: %w", err)
	}
	r.whole.Store(bytes)
	return nil
}

// Resize is Fill, but also gives back what the reserve has beyond that many bytes. It returns how many it then has.
func (r *Reserve) Resize(bytes int64) (has int64, err error) {
	if r.wanted.Store(bytes); r.whole.Load() == bytes {
		return bytes, nil
	}
	r.whole.Store(0)
	err = r.Fill(bytes)
	r.mu.Lock()
	defer r.mu.Unlock()
	shrinkErr := r.resize(func(f File, size int64) error {
		if has = min(size, bytes); size > bytes {
			return f.Truncate(bytes)
		}
		return nil
	})
	return has, errors.Join(err, shrinkErr)
}

func grow(f File, size, bytes int64) error {
	for noise := make([]byte, reserveStep); size < bytes; size += reserveStep {
		_, _ = rand.Read(noise) // which no filesystem can compress; it never fails
		if _, err := f.WriteAt(noise[:min(reserveStep, bytes-size)], size); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reserve) takeFiles() error {
	held, err := r.fs.List(r.filesDir())
	for i := 0; i < reservedFiles && err == nil; i++ {
		if name := strconv.Itoa(i); !slices.Contains(held, name) {
			var f File
			if f, err = r.fs.Create(path.Join(r.filesDir(), name)); err == nil {
				err = f.Close()
			}
		}
	}
	return err
}

// takeBack follows the removal of a file, whose room may have come from the reserve, before another program takes that.
func (r *Reserve) takeBack() {
	if r.whole.Load() < r.wanted.Load() {
		_ = r.Fill(r.wanted.Load())
	}
}

// Insist repeats a call for as long as it lacks room, and the reserve has more than leave to give.
// A call that cannot create a file gets one of the empty files, and bytes only while the disk has none.
func (r *Reserve) Insist(leave int64, call func() error) error { return r.insist(leave, 0, call) }

// insist is Insist for a call that writes that many bytes. It gives a large one its room in a few steps.
func (r *Reserve) insist(leave int64, bytes int, call func() error) error {
	const mostSteps = 8
	err := call()
	if !NoRoom(err) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.whole.Store(0)
	for gaveFile := false; NoRoom(err); err = call() {
		failed, _ := errors.AsType[*fs.PathError](err)
		switch creating := failed != nil && failed.Op != "write"; {
		case creating && !gaveFile && r.giveFile():
			gaveFile = true
		case creating && r.fs.Room() >= reserveStep, !r.giveBytes(max(reserveStep, int64(bytes/mostSteps)), leave):
			return err
		}
	}
	return err
}

// giveBytes frees some space unless that would leave less than floor, and reports whether it did.
func (r *Reserve) giveBytes(step, floor int64) bool {
	return r.resize(func(f File, size int64) error {
		if size <= floor {
			return syscall.ENOSPC
		}
		return errors.Join(f.Truncate(max(size-step, floor)), f.Sync())
	}) == nil
}

// giveFile removes one of the empty files, and reports whether it did.
func (r *Reserve) giveFile() bool {
	held, _ := r.fs.List(r.filesDir())
	return len(held) > 0 && r.fs.Remove(path.Join(r.filesDir(), held[0])) == nil
}

func (r *Reserve) resize(change func(f File, size int64) error) error {
	f, err := r.fs.Open(r.name)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = r.fs.Create(r.name)
	}
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err == nil {
		err = change(f, size)
	}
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

func (b backedFS) Rename(oldName, newName string) error {
	defer b.reserve.takeBack()
	return b.FS.Rename(oldName, newName)
}

func (b backedFS) Remove(name string) error {
	defer b.reserve.takeBack()
	return b.FS.Remove(name)
}

// Unbacked returns f as a file whose writes never draw on a reserve.
func Unbacked(f File) File {
	if backed, ok := f.(*backedFile); ok {
		return backed.File
	}
	return f
}

func (b backedFS) open(name string, open func(string) (File, error)) (File, error) {
	leave, may := b.share(name)
	if !may {
		return open(name)
	}
	f := &backedFile{reserve: b.reserve, leave: leave}
	err := b.reserve.Insist(leave, func() (err error) {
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

func (f *backedFile) Write(p []byte) (done int, err error) {
	err = f.reserve.insist(f.leave, len(p), func() error {
		n, err := f.File.Write(p[done:])
		done += n
		return err
	})
	return done, err
}

func (f *backedFile) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.reserve.insist(f.leave, len(p), func() (err error) {
		n, err = f.File.WriteAt(p, at)
		return err
	})
	return n, err
}
