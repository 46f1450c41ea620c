package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater/internal/vfs"
)

// Salvage makes a damaged store usable, at the price of records. It leaves out
// each damaged segment, and the log from its first damage on, which also undoes
// the deletions logged there. It returns what was wrong, and touches a sound store
// not at all. The files that it gives up are kept, with AsidePrefix before their
// names. A store that lacks its catalogue, or has a file of a newer format, is refused.
func Salvage(dir vfs.FS) (damage []error, err error) {
	if err := CheckFormats(dir); err != nil {
		return nil, err
	}
	if _, err := Verify(dir); !errors.Is(err, vfs.ErrCorrupt) {
		return nil, err
	}
	c, names, err := findCatalogue(dir)
	if err != nil {
		return nil, fmt.Errorf("nothing says which records were deleted: %w", err)
	}
	s := newStore(Config{FS: dir}, standardLimits)
	defer func() { err = errors.Join(err, s.Close()) }()
	names = append(names, c.files()...) // a lost file's number is not used again

	c.segments = slices.DeleteFunc(c.segments, func(listed listedSegment) bool {
		err := listed.verify(dir)
		if err != nil {
			damage = append(damage, err)
		}
		return err != nil
	})
	if err := s.load(c, names); err != nil {
		return nil, err
	}
	logs, readErr := c.readLogs(dir)
	_, replayErr := c.replay(logs, func(e entry) error {
		if e.segment != 0 {
			if err := (listedSegment{file: e.segment, size: e.size}).verify(dir); err != nil {
				damage = append(damage, err)
				e = entry{seq: e.seq}
			}
		}
		return s.redo(e)
	})
	damage = slices.DeleteFunc(append(damage, readErr, replayErr), func(err error) bool { return err == nil })
	for _, err := range damage {
		if !errors.Is(err, vfs.ErrCorrupt) { // it may be readable another time
			return nil, err
		}
	}
	return damage, s.restart(names)
}

func (l listedSegment) verify(dir vfs.FS) error {
	seg, _, err := l.open(dir)
	if err != nil {
		return err
	}
	defer seg.release()
	return seg.verify()
}

// restart saves what the store now shows as segments and an empty log, and sets
// aside whichever of names that leaves out.
func (s *Store) restart(names []string) error {
	s.freezeBufferLocked()
	if err := s.flushFrozen(); err != nil {
		return err
	}
	if err := s.prepareLog(); err != nil {
		return err
	}
	needed := s.catalogueLocked().files()
	for _, name := range names {
		if !slices.Contains(needed, name) {
			if err := s.cfg.FS.Rename(name, AsidePrefix+name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return s.cfg.FS.SyncDir(".")
}
