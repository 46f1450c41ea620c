package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/index"
)

// CheckFormats returns vfs.ErrNewerFormat if a later version wrote any of a store's files,
// whatever is wrong with the others. It changes nothing, and returns no other error.
func CheckFormats(dir vfs.FS) error {
	names, _ := dir.List(".")
	for _, name := range names {
		if err := vfs.OnlyNewer(readFormat(dir, name)); err != nil {
			return fmt.Errorf("store file %s: %w", name, err)
		}
	}
	return nil
}

// Exists reports whether a directory has any file of a store, sound or not. Open would otherwise make an empty one.
func Exists(dir vfs.FS) bool {
	c, _, err := findCatalogue(dir)
	return c != nil || err != nil
}

// readFormat reads as much of a file as shows its format.
func readFormat(dir vfs.FS, name string) error {
	switch suffix := path.Ext(originalOf(name)); {
	case originalOf(name) == catalogueName:
		return vfs.CheckFormat(dir, name, catalogueFormat)
	case fileNumber(name) == 0:
		return nil
	case suffix == deletedSuffix:
		return vfs.CheckFormat(dir, name, deletedFormat)
	case suffix == goneSuffix:
		return vfs.CheckFormat(dir, name, goneFormat)
	case suffix == shelvedSuffix:
		return vfs.CheckFormat(dir, name, shelvedFormat)
	case suffix == logSuffix:
		log, err := vfs.ReadFile(dir, name)
		if err == nil {
			_, err = commitlog.Read(log[:min(len(log), vfs.SectorSize)], nil)
		}
		return err
	case suffix == segmentSuffix && IsSpare(name):
		return vfs.CheckFormat(dir, name, essentialsFormat)
	case suffix == segmentSuffix:
		mapping, err := dir.Map(name)
		if err != nil {
			return err
		}
		_, err = index.Open(mapping)
		return errors.Join(err, mapping.Close())
	}
	return nil
}

// Reach is how far a damaged store had come, by what can still be read of it.
type Reach struct {
	// Settled is a batch up to which every commit had ended. The commit that follows may have been cut short.
	Settled uint64
	// Last is the last batch, or the largest number if a log's end cannot be read, or nothing tells how far the segments go.
	Last uint64
}

// ReadReach reads the catalogue and every log in dir, passing over whatever is damaged or missing.
func ReadReach(dir vfs.FS) (r Reach, err error) {
	c, _, _ := findCatalogue(dir)
	if c != nil {
		r = Reach{c.seq, c.seq}
	}
	names, err := dir.List(".")
	for _, name := range names {
		if fileNumber(name) == 0 || path.Ext(name) != logSuffix {
			continue
		}
		log, err := vfs.ReadFile(dir, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return r, err
		}
		if !commitlog.Remains(log, r.addFrame) {
			r.Last = math.MaxUint64
		}
	}
	if c == nil && r.Last == 0 {
		r.Last = math.MaxUint64
	}
	return r, err
}

// addFrame counts one commit, which was begun only once those before it had ended.
func (r *Reach) addFrame(frame []byte) {
	first := true
	_ = readEntries(frame, func(e logged) error { // a frame that is malformed shows what it can
		if first && e.Seq > 0 {
			r.Settled, first = max(r.Settled, e.Seq-1), false
		}
		r.Last = max(r.Last, e.Seq)
		return nil
	})
}
