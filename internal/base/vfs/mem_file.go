package vfs

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

// SectorSize is the unit that a disk writes atomically.
const SectorSize = 512

// inode is a file's content, guarded by its Mem's lock.
type inode struct {
	birth uint64
	data  []byte // what reads return
	disk  []byte // what is sure to survive a crash
	dirty []bool // by sector: written since the last sync
}

func resize(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

func (n *inode) touch(from, to int) {
	for s := from / SectorSize; s*SectorSize < to; s++ {
		for len(n.dirty) <= s {
			n.dirty = append(n.dirty, false)
		}
		n.dirty[s] = true
	}
}

// writeBack moves the size and the dirty sectors that keep allows into disk.
func (n *inode) writeBack(disk []byte, keep func() bool) []byte {
	if keep() {
		disk = resize(disk, len(n.data))
	}
	end := min(len(disk), len(n.data))
	for s, dirty := range n.dirty {
		if at := s * SectorSize; dirty && at < end && keep() {
			copy(disk[at:min(at+SectorSize, end)], n.data[at:])
		}
	}
	return disk
}

func (n *inode) afterCrash(r *rand.Rand) []byte {
	return n.writeBack(slices.Clone(n.disk), survival(r))
}

type memFile struct {
	mem  *Mem
	name string
	node *inode
	pos  int64
}

func (f *memFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.pos)
	f.pos += int64(n)
	return n, err
}

func (f *memFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.pos)
	f.pos += int64(n)
	return n, err
}

func (f *memFile) ReadAt(p []byte, off int64) (int, error) {
	f.mem.mu.Lock()
	defer f.mem.mu.Unlock()
	return bytes.NewReader(f.node.data).ReadAt(p, off)
}

func (f *memFile) WriteAt(p []byte, off int64) (int, error) {
	m, n := f.mem, f.node
	err := m.begin(OpWrite, f.name)
	defer m.mu.Unlock()
	if err != nil {
		p = p[:max((off+int64(len(p)/2))&^(SectorSize-1)-off, 0)]
	}
	if m.capacity > 0 {
		if fits := int64(len(n.data)) + max(m.capacity-m.usedLocked(), 0) - off; fits < int64(len(p)) {
			p, err = p[:max(fits, 0)], &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
		}
	}
	if len(p) > 0 {
		end := int(off) + len(p)
		n.touch(min(int(off), len(n.data)), end)
		n.data = resize(n.data, max(end, len(n.data)))
		copy(n.data[off:], p)
	}
	return len(p), err
}

func (f *memFile) Truncate(size int64) error {
	err := f.mem.begin(OpTruncate, f.name)
	defer f.mem.mu.Unlock()
	if err == nil {
		f.node.touch(min(len(f.node.data), int(size)), int(size))
		f.node.data = resize(f.node.data, int(size))
	}
	return err
}

// Sync, when it fails, acts as Linux does: it saves any part and marks all clean.
func (f *memFile) Sync() error {
	err := f.mem.begin(OpSync, f.name)
	defer f.mem.mu.Unlock()
	keep := func() bool { return true }
	if err != nil {
		keep = survival(f.mem.rand)
	}
	f.node.disk, f.node.dirty = f.node.writeBack(f.node.disk, keep), f.node.dirty[:0]
	return err
}

func (f *memFile) Size() (int64, error) {
	f.mem.mu.Lock()
	defer f.mem.mu.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *memFile) Close() error { return nil }
