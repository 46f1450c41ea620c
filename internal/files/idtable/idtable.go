// Package idtable remembers any number of ids in little memory.
package idtable

import (
	"encoding/binary"
	"fmt"
	"os"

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
)

// Table is a hash table from the ids met so far to a number above zero.
type Table struct {
	slots []byte
	used  int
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
	slot := s.find(h.Hi, h.Lo&^valueMask)
	if before = binary.LittleEndian.Uint64(slot[8:]) & valueMask; before == 0 {
		s.used++
	} else {
		value = before + step
	}
	binary.LittleEndian.PutUint64(slot, h.Hi)
	binary.LittleEndian.PutUint64(slot[8:], h.Lo&^valueMask|value)
	return before, nil
}

// Has reports whether a key was added.
func (s *Table) Has(key string) bool { return s.Get(key) != 0 }

// Get returns a key's value, or 0.
func (s *Table) Get(key string) uint64 {
	if s.used == 0 {
		return 0
	}
	h := xxh3.HashString128(key)
	return binary.LittleEndian.Uint64(s.find(h.Hi, h.Lo&^valueMask)[8:]) & valueMask
}

func (s *Table) find(hi, lo uint64) []byte {
	for at := hi * slotSize; ; at += slotSize {
		slot := s.slots[at&uint64(len(s.slots)-1):][:slotSize]
		rest := binary.LittleEndian.Uint64(slot[8:])
		if rest == 0 || rest&^valueMask == lo && binary.LittleEndian.Uint64(slot) == hi {
			return slot
		}
	}
}

func (s *Table) grow() error {
	slots, err := allocate(max(2*len(s.slots), 4096))
	if err != nil {
		return err
	}
	old := *s
	s.slots = slots
	for at := 0; at < len(old.slots); at += slotSize {
		slot := old.slots[at : at+slotSize]
		if rest := binary.LittleEndian.Uint64(slot[8:]); rest != 0 {
			copy(s.find(binary.LittleEndian.Uint64(slot), rest&^valueMask), slot)
		}
	}
	return old.Close()
}

// Close releases the table, which may not be used again.
func (s *Table) Close() error {
	if len(s.slots) <= heapTable {
		return nil
	}
	return unix.Munmap(s.slots)
}

func allocate(size int) ([]byte, error) {
	if size <= heapTable {
		return make([]byte, size), nil
	}
	f, err := vfs.ScratchFile()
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
