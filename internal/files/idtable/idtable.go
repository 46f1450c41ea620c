// Package idtable remembers any number of ids in little memory.
package idtable

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
)

const (
	// A slot is 88 bits of hash and a 40-bit value, which is 0 while the slot is free.
	slotSize  = 16
	valueMask = 1<<40 - 1
	// heapTable is the largest table kept on the heap. A larger one is a mapped
	// temporary file, which the system can page out.
	heapTable = 4 << 20
	// Such a file has a checksum for each block, which stays on the heap.
	blockSize = 16 * slotSize
)

// Table is a hash table from the ids met so far to a number above zero.
type Table struct {
	slots []byte
	used  int
	sums  []uint32 // nil on the heap
	err   error
}

// Err reports that the table's file has changed. Whatever the table has said of a key since then may be wrong, so a caller
// that acts on an absence must ask this first.
func (s *Table) Err() error { return s.err }

func (s *Table) sumAt(at int) uint32 {
	return uint32(xxh3.Hash(s.slots[at/blockSize*blockSize:][:blockSize]))
}

// slot returns the one at an offset, or a free one in its place if its block has changed.
func (s *Table) slot(at int) []byte {
	if s.sums != nil && s.sumAt(at) != s.sums[at/blockSize] {
		s.err = fmt.Errorf("%w: the ids in %s have changed", vfs.ErrScratch, os.TempDir())
		return make([]byte, slotSize)
	}
	return s.slots[at:][:slotSize]
}

func (s *Table) put(at int, hi, rest uint64) {
	binary.LittleEndian.PutUint64(s.slots[at:], hi)
	binary.LittleEndian.PutUint64(s.slots[at+8:], rest)
	if s.sums != nil {
		s.sums[at/blockSize] = s.sumAt(at)
	}
}

// Add gives a new key the value, and returns 0. For a known key it returns the
// value so far, and adds step to it.
func (s *Table) Add(key string, value, step uint64) (before uint64, err error) {
	if s.used*slotSize >= len(s.slots)/4*3 {
		if err := s.grow(); err != nil {
			return 0, fmt.Errorf("keeping the file's ids in %s: %w", os.TempDir(), err)
		}
	}
	h := xxh3.HashString128(key)
	at, before := s.find(h.Hi, h.Lo&^valueMask)
	if before == 0 {
		s.used++
	} else {
		value = before + step
	}
	s.put(at, h.Hi, h.Lo&^valueMask|value)
	return before, s.err
}

// Has reports whether a key was added.
func (s *Table) Has(key string) bool { return s.Get(key) != 0 }

// Get returns a key's value, or 0.
func (s *Table) Get(key string) uint64 {
	if s.used == 0 {
		return 0
	}
	h := xxh3.HashString128(key)
	_, value := s.find(h.Hi, h.Lo&^valueMask)
	return value
}

// find returns the offset of a hash's slot, and the value there.
func (s *Table) find(hi, lo uint64) (at int, value uint64) {
	for next := hi * slotSize; ; next += slotSize {
		at = int(next & uint64(len(s.slots)-1))
		slot := s.slot(at)
		rest := binary.LittleEndian.Uint64(slot[8:])
		if rest == 0 || rest&^valueMask == lo && binary.LittleEndian.Uint64(slot) == hi {
			return at, rest & valueMask
		}
	}
}

func (s *Table) grow() error {
	slots, err := allocate(max(2*len(s.slots), 4096))
	if err != nil {
		return err
	}
	old := *s
	if s.slots = slots; len(slots) > heapTable {
		s.sums = slices.Repeat([]uint32{uint32(xxh3.Hash(make([]byte, blockSize)))}, len(slots)/blockSize)
	}
	for from := 0; from < len(old.slots); from += slotSize {
		slot := old.slot(from)
		if hi, rest := binary.LittleEndian.Uint64(slot), binary.LittleEndian.Uint64(slot[8:]); rest != 0 {
			at, _ := s.find(hi, rest&^valueMask)
			s.put(at, hi, rest)
		}
	}
	s.err = cmp.Or(s.err, old.err)
	return old.Close()
}

// Close releases the table, which may not be used again. It also gives the error of Err.
func (s *Table) Close() error {
	if len(s.slots) <= heapTable {
		return s.err
	}
	return errors.Join(s.err, unix.Munmap(s.slots))
}

func allocate(size int) ([]byte, error) {
	if size <= heapTable {
		return make([]byte, size), nil
	}
	f, err := vfs.NamelessFile("")
	if err != nil {
		return nil, err
	}
	defer f.Close()
	// Written out, since a full disk under a sparse mapping would be a crash.
	zeros := make([]byte, 1<<20)
	for range size / len(zeros) {
		if _, err := f.Write(zeros); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}
