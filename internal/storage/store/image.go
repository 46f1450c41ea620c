package store

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
)

// Image is the files of a store after one batch. Put in an empty directory, they are that store.
type Image struct {
	Seq uint64 // of its last entry, which may be pending
	// Files holds the content by name, until Close. A segment's is mapped, so it is read under vfs.Touch.
	Files map[string][]byte

	mappings []vfs.Mapping
}

// Image returns the store's files as they are now. Writes wait while it reads the logs.
func (s *Store) Image() (*Image, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.working.RUnlock()
	s.saver.saving.Lock() // so that the catalogue stays, and no file that it needs is removed
	defer s.saver.saving.Unlock()
	image := &Image{Files: map[string][]byte{}}
	if err := s.saver.fillImage(image); err != nil {
		return nil, errors.Join(err, image.Close())
	}
	return image, nil
}

func (sv *saver) fillImage(image *Image) error {
	dir := sv.folder.fs
	c, _, err := findCatalogue(dir)
	if err != nil {
		return err
	}
	if c == nil {
		return fmt.Errorf("the catalogue is gone: %w", vfs.ErrCorrupt)
	}
	var logs [][]byte
	image.Seq, err = sv.wal.still(func() (err error) {
		logs, err = c.readLogs(dir)
		return err
	})
	if err != nil {
		return err
	}
	names := append(c.files()[len(logs):], catalogueName)
	for i, log := range logs {
		image.Files[fileName(c.logs[i], logSuffix)] = log
	}
	r, err := c.stagedFiles(logs, func(file uint64, _ int64) error {
		names = append(names, fileName(file, segmentSuffix))
		return nil
	})
	if err == nil && r.last() != image.Seq {
		err = fmt.Errorf("the log ends at entry %d of %d: %w", r.last(), image.Seq, vfs.ErrCorrupt)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = mustExist(image.add(dir, names[i]))
	}
	maps.Copy(image.Files, c.readGoneFiles(dir))
	return err
}

func (image *Image) add(dir vfs.FS, name string) (err error) {
	if path.Ext(name) != segmentSuffix {
		if image.Files[name], err = vfs.ReadFile(dir, name); err != nil {
			return err
		}
		return vfs.Check(name, image.Files[name])
	}
	mapping, err := dir.Map(name)
	if err == nil {
		image.Files[name], image.mappings = mapping.Bytes(), append(image.mappings, mapping)
	}
	return err
}

// Close releases the files.
func (image *Image) Close() (err error) {
	for _, mapping := range image.mappings {
		err = errors.Join(err, mapping.Close())
	}
	return err
}

// IsMarker reports whether a file in a store's directory only says how a purge or a salvage stands there.
func IsMarker(name string) bool {
	name = strings.TrimSuffix(name, vfs.DraftSuffix)
	return name == purgeAsked || name == purgeBegun || name == purgeDone || name == salvaging || slices.Contains(wishes, Wish(name))
}

// Digest identifies the content of a file that passes CheckFile.
type Digest struct {
	Size int64
	Hash [16]byte
}

// DigestOf reads only the end of a segment, which has the checksums of all its pages.
// Content that cannot be read gets a digest that equals no file's.
func DigestOf(name string, content []byte) Digest {
	d := Digest{Size: int64(len(content))}
	if path.Ext(name) == segmentSuffix {
		content = content[digestedFrom(d.Size):]
	}
	if vfs.PageIn(content); !vfs.Touch(func() { d.Hash = xxh3.Hash128(content).Bytes() }) {
		d.Size = -1
	}
	return d
}

// digestedFrom returns where the part of a segment begins that its Digest is a hash of.
func digestedFrom(size int64) int64 {
	const footerRoom, share = 256 << 10, 128 // checksums and parity take about 1/200 of a segment
	return max(size-size/share-footerRoom, 0)
}

// Digester is DigestOf and CheckFile for a segment whose bytes are written to it in order.
type Digester struct {
	pages   index.Passing
	hash    *xxh3.Hasher
	written int64
}

// NewDigester returns one for a segment of that size.
func NewDigester(size int64) *Digester {
	return &Digester{pages: index.Passing{End: digestedFrom(size)}, hash: xxh3.New()}
}

func (d *Digester) Write(data []byte) (int, error) {
	_, _ = d.hash.Write(data[min(max(d.pages.End-d.written, 0), int64(len(data))):]) // a hash never fails
	d.written += int64(len(data))
	return d.pages.Write(data)
}

// Digest returns that of what was written. It is no file's if a page is damaged.
func (d *Digester) Digest() Digest {
	if !d.pages.Sound() {
		return Digest{Size: -1}
	}
	return Digest{Size: d.written, Hash: d.hash.Sum128().Bytes()}
}

// CheckFile returns vfs.ErrCorrupt unless a file has the wanted digest and, if it is a segment, every page is sound.
func CheckFile(dir vfs.FS, name string, want Digest) (err error) {
	mapping, err := dir.Map(name)
	if err != nil {
		return mustExist(err)
	}
	defer func() { err = errors.Join(err, mapping.Close()) }()
	if want.Size < 0 || DigestOf(name, mapping.Bytes()) != want {
		return fmt.Errorf("%s differs from the original: %w", name, vfs.ErrCorrupt)
	}
	if path.Ext(name) != segmentSuffix {
		return nil
	}
	seg, err := index.Open(mapping)
	if err != nil {
		return err
	}
	return seg.Verify()
}
