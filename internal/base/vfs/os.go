package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// OS returns the real files under dir, which need not exist yet. What it creates
// is readable only by its owner.
func OS(dir string) FS { return osFS(dir) }

type osFS string

func (root osFS) in(name string) string { return filepath.Join(string(root), name) }

func (root osFS) Create(name string) (File, error) {
	full := root.in(name)
	// Unlinking, where truncating would do, spares mappings and hard links of the old file.
	if err := os.Remove(full); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := MakeDir(filepath.Dir(full)); err != nil {
		return nil, err
	}
	return openFile(full, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// CreateOnce writes a real file that must not exist, and makes it, its name and its directories durable.
func CreateOnce(path string, content []byte) error {
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	f, err := openFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Sync(), f.Close(), syncDir(dir))
}

// MakeDir is os.MkdirAll with each new directory's name made durable.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func (root osFS) Open(name string) (File, error) { return openFile(root.in(name), os.O_RDWR) }

func (root osFS) OpenRead(name string) (File, error) { return openFile(root.in(name), os.O_RDONLY) }

func openFile(full string, flags int) (File, error) {
	f, err := os.OpenFile(full, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return &osFile{File: f}, nil
}

func (root osFS) Map(name string) (Mapping, error) {
	f, err := root.OpenRead(name)
	if err != nil {
		return nil, err
	}
	size, err := f.Size()
	if err != nil || size == 0 {
		return heapMapping(nil), errors.Join(err, f.Close())
	}
	m := &osMapping{file: f, fd: int(f.(*osFile).Fd())}
	m.bypasses = sync.OnceValue(func() bool { return bypassCache(m.fd) })
	if m.data, err = unix.Mmap(m.fd, 0, int(size), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", name, err), f.Close())
	}
	return m, nil
}

func (root osFS) Rename(oldName, newName string) error {
	return os.Rename(root.in(oldName), root.in(newName))
}

func (root osFS) Remove(name string) error { return os.Remove(root.in(name)) }

func (root osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(root.in(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, e := range entries {
		if !e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func (root osFS) SyncDir(dir string) error { return syncDir(root.in(dir)) }

func (root osFS) Room() int64 {
	var disk unix.Statfs_t
	if unix.Statfs(string(root), &disk) != nil {
		return 0
	}
	return roomOn(&disk)
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Evict syncs a file, and frees the memory that caches it if it is a real one.
func Evict(f File) error {
	err := f.Sync()
	if watched, ok := f.(*watchedFile); ok {
		f = watched.File
	}
	if onDisk, ok := f.(*osFile); ok && err == nil {
		dropCache(int(onDisk.Fd()))
	}
	return err
}

// Uncached returns a writer to a file that leaves only a few megabytes of it in memory at a time. More would push out the
// pages that searches use.
func Uncached(f File) io.Writer { return &uncached{file: f} }

type uncached struct {
	file   File
	cached int
}

func (u *uncached) Write(data []byte) (int, error) {
	const most = 4 << 20
	n, err := u.file.Write(data)
	if u.cached += n; err == nil && u.cached >= most {
		u.cached, err = 0, Evict(u.file)
	}
	return n, err
}

type osFile struct {
	*os.File
	unsent atomic.Int64          // bytes written since the last chance to write behind
	lost   atomic.Pointer[error] // what writing behind has met, for the next Sync to report
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
