// Package vfs is the small filesystem that every stored byte goes through, so
// that tests can swap the disk for one that crashes, fills up and rots.
package vfs

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"syscall"
)

// ErrCorrupt marks stored bytes that are damaged, or missing where they must exist.
var ErrCorrupt = errors.New("stored data is damaged")

// FS is a tree of files with slash-separated relative names; the root is ".".
// Errors for absent files match fs.ErrNotExist. It is safe for concurrent use.
//
// A file's bytes are durable after File.Sync, and its name (after Create, Rename
// or Remove) after SyncDir. Until then a crash keeps any part of the change.
type FS interface {
	// Create makes an empty file in place of any other, and its directories durably.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenRead opens an existing file for reading alone, which a read-only disk allows.
	OpenRead(name string) (File, error)
	// Map maps a whole file read-only. The mapping outlives the file's removal.
	Map(name string) (Mapping, error)
	// Rename atomically replaces newName. Both names are in one directory.
	Rename(oldName, newName string) error
	Remove(name string) error
	// List returns the sorted base names of the files in dir, and none if dir is absent.
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	// Room returns about how many more bytes the disk can take, or 0 if that is unknown.
	Room() int64
	Stat(name string) Stat
}

// File is an open file. Read and Write share one position, which starts at zero.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the bytes and size durable. If it fails, the unsynced bytes may
	// still be readable, yet no later Sync saves them unless they are written again.
	Sync() error
}

// Mapping is a file's content, valid until Close. A process that answers searches reads it as scan.go says.
type Mapping interface {
	// Bytes is for reading in order: a page that is not in memory brings its neighbours from the disk.
	Bytes() []byte
	// Scattered is for a few bytes here and there, where megabytes for each would push what is
	// in use out of a memory that is smaller than the file. It may be called once.
	Scattered() ([]byte, error)
	// ReadDisk returns up to n bytes from the disk, and neither uses nor fills the memory that caches
	// the file, if the filesystem allows that. Both numbers must be multiples of 4,096.
	ReadDisk(at, n uint64) ([]byte, error)
	Close() error
}

// DiskMapping is a Mapping of a real file, which package pagecache reads without faults.
type DiskMapping interface {
	Mapping
	// Descriptor returns the open file, and whether its reads bypass the kernel's cache. Those need aligned pages.
	Descriptor() (fd int, bypasses bool)
	// Resident returns some bytes if the kernel has them all in memory, and otherwise nil.
	Resident(at, n uint64) []byte
	// Retain keeps the descriptor and the bytes valid until Release, even if Close comes first.
	Retain()
	Release()
	// OnClose has Close call a function first.
	OnClose(func())
}

// ReadFile returns a file's whole content.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.OpenRead(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return ReadAll(f)
}

// ReadAll returns an open file's whole content, or less if another process is cutting it short. A page that the disk
// cannot read is damage like any other: it is returned as bytes that are not zero and pass no checksum.
func ReadAll(f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	n, err := f.ReadAt(data, 0)
	if unreadable(err) {
		n, err = readByPages(f, data)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:n], nil
}

// unreadable reports whether err is that of a bad sector, or of a filesystem's own checksum.
func unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

func readByPages(f File, data []byte) (done int, _ error) {
	const pageBytes, filler = 4096, "unreadable page\n"
	for page := range slices.Chunk(data, pageBytes) {
		n, err := f.ReadAt(page, int64(done))
		if unreadable(err) {
			n, err = copy(page, strings.Repeat(filler, pageBytes/len(filler))), nil
		}
		if done += n; err != nil {
			return done, err
		}
	}
	return done, nil
}

// DraftSuffix ends the name of a file until Publish has finished it.
const DraftSuffix = ".tmp"

// Publish durably replaces name with what fill writes. After a crash or an error
// the file is wholly old or wholly new. Calls for one name must not overlap.
func Publish(fs FS, name string, fill func(File) error) error {
	temp := name + DraftSuffix
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fs.Rename(temp, name)
	}
	if err != nil {
		_ = fs.Remove(temp) // only to give the space back; the next Create replaces it anyway
		return err
	}
	return fs.SyncDir(path.Dir(name))
}

// WriteFile publishes data as it is.
func WriteFile(fs FS, name string, data []byte) error {
	return Publish(fs, name, func(f File) error {
		_, err := f.Write(data)
		return err
	})
}
