package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
)

const (
	slotFormat = 1
	slotSize   = 128 // divides a sector, so a power loss leaves a slot wholly old or wholly new
	slotSum    = slotSize - 8
)

// slotFile holds small values that change too often to sync each time, in fixed slots with a checksum each. A value
// survives the end of its process as soon as it is put, and survives a power loss once sync has run.
type slotFile struct {
	file     vfs.File
	unsynced atomic.Bool
	syncing  sync.Mutex // makes a caller of sync wait for one that is under way, which may cover its values
	failed   error      // of the last sync; the values that it covered are durable only once they are put and synced again
}

// openSlots opens or makes a slot file, and returns its values as readSlots does.
func openSlots(disk vfs.FS, name string) (*slotFile, [][]byte, error) {
	values, err := readSlots(disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		err = vfs.WriteFile(disk, name, nil)
	} else if err == nil && vfs.CheckReadable(disk, name) != nil { // a slot is less than a page, so no put would replace a bad one
		var content []byte
		if content, err = vfs.ReadFile(disk, name); err == nil {
			err = vfs.WriteFile(disk, name, content)
		}
	}
	var file vfs.File
	if err == nil {
		file, err = disk.Open(name)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", name, err)
	}
	return &slotFile{file: file}, values, nil
}

// readSlots returns the values of a slot file by index, with nil for a damaged one.
func readSlots(disk vfs.FS, name string) (values [][]byte, err error) {
	data, err := vfs.ReadFile(disk, name)
	for slot := range slices.Chunk(data, slotSize) {
		switch {
		case len(slot) < slotSize || xxh3.Hash(slot[:slotSum]) != binary.LittleEndian.Uint64(slot[slotSum:]):
			values = append(values, nil)
		case slot[0] != slotFormat:
			return nil, vfs.FormatError(name, int(slot[0]), slotFormat)
		default:
			values = append(values, slot[1:slotSum])
		}
	}
	return values, err
}

// put overwrites one slot:
//
//	| format u8 | value, padded with zeros to 119 bytes | xxh3 of all before, u64 |
func (f *slotFile) put(index int, value []byte) error {
	slot := [slotSize]byte{slotFormat}
	copy(slot[1:slotSum], value)
	binary.LittleEndian.PutUint64(slot[slotSum:], xxh3.Hash(slot[:slotSum]))
	_, err := f.file.WriteAt(slot[:], int64(index)*slotSize)
	f.unsynced.Store(true)
	return err
}

func (f *slotFile) sync() error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if f.unsynced.Swap(false) {
		f.failed = f.file.Sync()
	}
	return f.failed
}

// close does nothing to a file that was never opened.
func (f *slotFile) close() error {
	if f == nil {
		return nil
	}
	return errors.Join(f.sync(), f.file.Close())
}
