package server

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/words"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

// A load leaves the index.Byproducts of a segment beside it, as DIGEST.entries and DIGEST.sketch, so that the shelf need
// not read the segment for them. They are only a cache: one that is absent, damaged or of another version is derived from
// the segment. So they are not synced, and no release need read another's.
//
//	| content | XXH3 of that, seeded with the file's name and the versions, 16 bytes |
//
// Entries are read a slice at a time, and have checksums of their own, so the XXH3 is only of the end that has those.
// The sketch stays as long as its segment. The entries are far larger, and go once a fold has read them. A shelf that has
// none for a fold writes them itself.
const (
	entriesSuffix, sketchSuffix = ".entries", ".sketch"
	byproductSumBytes           = 16
	entriesEndBytes             = 256
	// entriesLife is how long entries wait for a fold, which may have taken them from another copy of the segment.
	entriesLife = 24 * time.Hour
	// foldPause is how long they wait for one that has read some of them.
	foldPause = time.Hour
)

func byproductSum(name string, content []byte) []byte {
	if path.Ext(name) == entriesSuffix {
		content = content[max(len(content)-entriesEndBytes, 0):]
	}
	sum := xxh3.Hash128Seed(content, xxh3.HashString(fmt.Sprint(name, summary.SectionVersion, words.Version, terms.Version))).Bytes()
	return sum[:]
}

func writeByproducts(dir vfs.FS, digest layout.Digest, made *index.Byproducts) error {
	write := func(suffix string, content []byte) error {
		if content == nil {
			return nil
		}
		name := digest.String() + suffix
		f, err := dir.Create(name)
		if err != nil {
			return err
		}
		_, errContent := f.Write(content)
		_, errSum := f.Write(byproductSum(name, content))
		return errors.Join(errContent, errSum, f.Close())
	}
	return errors.Join(write(entriesSuffix, made.Entries), write(sketchSuffix, made.Sketch))
}

// byproduct returns the content of one, or nil.
func (s *Server) byproduct(f *file, suffix string) []byte {
	name := f.digest.String() + suffix
	data, err := vfs.ReadFile(s.cfg.Data, name)
	if end := len(data) - byproductSumBytes; err == nil && end > 0 && slices.Equal(data[end:], byproductSum(name, data[:end])) {
		return data[:end]
	}
	return nil
}

// takeEntries returns the entries that a load has left for a segment, or nil, and removes their file.
func (s *Server) takeEntries(f *file) terms.Run {
	run, err := terms.CheckRun(s.byproduct(f, entriesSuffix))
	for slice := 0; slice < terms.Slices && err == nil; slice++ {
		_, err = run.Slice(slice)
	}
	if _ = s.cfg.Data.Remove(f.digest.String() + entriesSuffix); err != nil { // or else it goes when it is old, or with its segment
		return nil
	}
	return run
}

// readEntries gives read the stored entries of a segment, whose end is sound.
func readEntries(dir vfs.FS, digest layout.Digest, read func(*io.SectionReader) error) error {
	name := digest.String() + entriesSuffix
	stored, err := dir.OpenRead(name)
	if err != nil {
		return err
	}
	defer stored.Close()
	var end [entriesEndBytes + byproductSumBytes]byte
	size, err := stored.Size()
	if err == nil {
		_, err = stored.ReadAt(end[:], size-int64(len(end)))
	}
	if err != nil || !slices.Equal(end[entriesEndBytes:], byproductSum(name, end[:entriesEndBytes])) {
		return errors.Join(terms.ErrDamaged, err)
	}
	return read(io.NewSectionReader(stored, 0, size-byproductSumBytes))
}

func removeByproducts(dir vfs.FS, digest layout.Digest) error {
	for _, suffix := range [...]string{entriesSuffix, sketchSuffix} {
		if err := dir.Remove(digest.String() + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// entriesEnd returns when a segment's entries may go. Both of an archive's machines may be folding, and each holds the segment meanwhile.
func (f *file) entriesEnd() time.Duration {
	wantedAt := time.Duration(f.wantedAt.Load())
	if f.folded.Load() {
		return wantedAt + shelf.HoldTime/2
	}
	return max(f.openedAt+entriesLife, wantedAt+foldPause)
}

// sweepByproducts removes, among the files of the data folder, old entries, and with orphans set whatever has no segment. A load
// writes byproducts just before their segment, so that is set only if some segment may have gone. The caller holds changing.
func (s *Server) sweepByproducts(names []string, orphans bool) {
	for _, name := range names {
		suffix := path.Ext(name)
		if suffix != entriesSuffix && suffix != sketchSuffix {
			continue
		}
		digest, _, ok := parseFileName(strings.TrimSuffix(name, suffix) + segmentSuffix)
		s.mu.Lock()
		f := s.files[digest.Name()]
		s.mu.Unlock()
		if ok && (f == nil && orphans || f != nil && suffix == entriesSuffix && s.cfg.Host.Now() > f.entriesEnd()) {
			_ = s.cfg.Data.Remove(name) // a later sweep tries again
		}
	}
}
