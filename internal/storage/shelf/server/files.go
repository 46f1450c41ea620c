package server

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// A segment's file is DIGEST.seg, or DIGEST.LOAD.PIECE.seg if a load has offered it. A draft ends in draftSuffix.
const (
	segmentSuffix = ".seg"
	draftSuffix   = ".draft"
)

// FileName returns the name of a segment's file. Load may be empty.
func FileName(digest layout.Digest, load string) string {
	return strings.TrimSuffix(digest.String()+"."+load, ".") + segmentSuffix
}

func parseFileName(name string) (digest layout.Digest, load string, ok bool) {
	digits, load, _ := strings.Cut(strings.TrimSuffix(name, segmentSuffix), ".")
	decoded, _ := hex.DecodeString(digits)
	copy(digest[:], decoded)
	return digest, load, FileName(digest, load) == name
}

// file is a mapped segment. It is unmapped with its last reference, of which Server.files has one.
type file struct {
	*index.Segment // nil if it is too damaged to open
	digest         layout.Digest
	load           string
	openedAt       time.Duration
	mapping        vfs.Mapping
	refs           atomic.Int32
	damaged        atomic.Bool
	deletions      versions
	wantedAt       atomic.Int64 // when it was last held, or asked for a slice of its entries
	folded         atomic.Bool  // a fold has ended since the last such slice

	// Server.mu guards these.
	stamp     uint64
	heldUntil time.Duration
}

func (f *file) release() {
	if f.refs.Add(-1) == 0 && f.mapping != nil {
		_ = f.mapping.Close() // unmapping fails only for a range that was never mapped
	}
}

// open maps a file, and puts it in place of any other with its name. The caller holds changing.
func (s *Server) open(digest layout.Digest, load string) error {
	f, name := &file{digest: digest, load: load, openedAt: s.cfg.Host.Now(), stamp: s.serial.Add(1)}, FileName(digest, load)
	f.refs.Store(1)
	s.mu.Lock()
	tried := s.files[digest.Name()]
	s.mu.Unlock()
	alarm := func(cause error) {
		if !f.damaged.Swap(true) {
			s.cfg.Failed(fmt.Errorf("%s will be copied again if another shelf has it; check the disk: %w", name, cause))
		}
	}
	mapping, err := s.cfg.Data.Map(name)
	if err == nil {
		f.mapping = mapping
		f.Segment, err = index.Open(mapping)
	}
	if err != nil {
		if f.Segment = nil; tried != nil && tried.Segment == nil && tried.load == load {
			f.release()
			return nil
		}
		alarm(err)
	} else {
		f.OnDamage(func() { alarm(vfs.ErrCorrupt) })
	}
	old := s.replace(digest.Name(), f)
	if old != nil && old.load != load {
		return s.remove(old)
	}
	return nil
}

// replace changes or, for nil, removes the file with a name. It returns the one that had it, which is released.
func (s *Server) replace(name layout.Name, f *file) (old *file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old = s.files[name]; old != nil {
		old.release()
	}
	if s.files[name] = f; f == nil {
		delete(s.files, name)
	}
	return old
}

func (s *Server) remove(f *file) error {
	if err := removeByproducts(s.cfg.Data, f.digest); err != nil {
		return err
	}
	if err := s.cfg.Data.Remove(FileName(f.digest, f.load)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.cfg.Data.SyncDir(".")
}

// scan opens the files that have appeared in the folder or have failed to open, and forgets those that have gone from it.
func (s *Server) scan(starting bool) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	names, err := s.cfg.Data.List(".")
	if err != nil {
		return err
	}
	known, unopened := map[layout.Name]bool{}, map[string]bool{}
	vanished := false
	s.mu.Lock()
	for name, f := range s.files {
		if _, known[name] = slices.BinarySearch(names, FileName(f.digest, f.load)); !known[name] {
			delete(s.files, name)
			f.release()
			vanished = true
		}
		unopened[FileName(f.digest, f.load)] = f.Segment == nil
	}
	s.mu.Unlock()
	for _, name := range names {
		if digest, load, ok := parseFileName(name); ok && (!known[digest.Name()] || unopened[name]) {
			// Its writer may have died between renaming it and syncing that.
			unsynced := s.cfg.Data.SyncDir(".")
			if errors.Is(unsynced, syscall.EROFS) { // a disk that has turned read-only will sync nothing more
				unsynced = nil
			}
			if err := errors.Join(unsynced, s.open(digest, load)); err != nil {
				return err
			}
		}
	}
	s.sweepByproducts(names, starting || vanished)
	return nil
}

// removeDrafts ends those of an earlier process.
func (s *Server) removeDrafts() error {
	names, err := s.cfg.Data.List(".")
	for _, name := range names {
		if strings.HasSuffix(name, draftSuffix) {
			s.drafts.Add(1)
			s.end(&draft{dir: s.cfg.Data, name: name})
		}
	}
	return err
}

// use returns a file that can be read, which the caller releases, or nil. It is then held for shelf.HoldTime.
func (s *Server) use(name layout.Name, now time.Duration) *file {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[name]
	if f == nil || f.Segment == nil {
		return nil
	}
	f.refs.Add(1)
	f.heldUntil = max(f.heldUntil, now+shelf.HoldTime)
	return f
}

// drop removes a file, unless it has been kept again since it had that stamp, or is held.
func (s *Server) drop(name layout.Name, stamp uint64) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.mu.Lock()
	f := s.files[name]
	stays := f == nil || f.stamp != stamp || s.cfg.Host.Now() < f.heldUntil
	s.mu.Unlock()
	if stays {
		return nil
	}
	return s.remove(s.replace(name, nil))
}

// keep gives a sound file a new stamp and describes it. It returns nil if there is no such file.
func (s *Server) keep(digest layout.Digest) (*shelf.Description, error) {
	s.changing.Lock() // so that no drop is half done
	f := s.use(digest.Name(), s.cfg.Host.Now())
	if f != nil {
		defer f.release()
		s.mu.Lock()
		f.stamp = s.serial.Add(1)
		s.mu.Unlock()
	}
	s.changing.Unlock()
	if f == nil || f.damaged.Load() || f.digest != digest {
		return nil, nil
	}
	bounds, err := f.Bounds()
	if err != nil {
		return nil, err
	}
	outline, err := outlineOf(f.Segment)
	if err != nil {
		return nil, err
	}
	return &shelf.Description{File: &layout.File{Digest: digest, Size: f.Size(), Fullness: f.Fullness(), Bounds: *bounds}, Outline: outline}, nil
}
