package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/vfs"
)

// Salvage makes a damaged store usable, at the price of records. It leaves out the records
// that cannot be read, and the log from its first damage on, which also undoes the deletions
// logged there. It returns what was wrong, and touches a sound store not at all. The files that
// it gives up are kept, with AsidePrefix before their names. A store that lacks its catalogue,
// or has a file of a newer format, is refused.
//
// Before it changes what a damaged store holds it calls announce, unless that is nil, and goes on only if that succeeds.
func Salvage(dir vfs.FS, announce func(loses bool) error) (damage []error, err error) {
	return salvage(dir, true, announce)
}

// Mend is Salvage for damage that costs no record. Any other is vfs.ErrCorrupt, and changes nothing.
func Mend(dir vfs.FS) (damage []error, err error) { return salvage(dir, false, nil) }

// salvager is a store that is being opened from what can be read of its files.
type salvager struct {
	*Store
	mayLose bool
	loses   bool // some of the damage costs records
	damage  []error
	made    []string // new segments, which nothing names yet
}

func salvage(dir vfs.FS, mayLose bool, announce func(loses bool) error) (damage []error, err error) {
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
	s := &salvager{Store: newStore(Config{FS: dir}, standardLimits), mayLose: mayLose}
	defer func() { err = errors.Join(err, s.Close()) }()
	names = append(names, c.files()...) // a lost file's number is not used again
	s.numberAfter(names)
	if err = s.read(c); err == nil && announce != nil {
		err = announce(s.loses)
	}
	if err != nil {
		s.discard(s.made...)
		return nil, err
	}
	return s.damage, s.restart(names)
}

func (s *salvager) read(c *catalogue) error {
	var kept []listedSegment
	for _, listed := range c.segments {
		sound, err := s.rescue(listed)
		if err != nil {
			return err
		}
		if sound.file != 0 {
			kept = append(kept, sound)
		}
	}
	c.segments = kept
	if err := s.load(c); err != nil {
		return err
	}
	logs, readErr := c.readLogs(s.cfg.FS)
	_, replayErr := c.replay(logs, func(e entry) error {
		if e.segment != 0 {
			sound, err := s.rescue(listedSegment{file: e.segment, size: e.size})
			if err != nil {
				return err
			}
			e.segment, e.size = sound.file, sound.size
		}
		return s.redo(e)
	})
	return errors.Join(s.lose(readErr), s.lose(replayErr))
}

// lose notes damage that costs records, or returns it if that is not allowed.
// It returns any other error too, since the file may be readable another time.
func (s *salvager) lose(cause error) error {
	if !s.mayLose || !errors.Is(cause, vfs.ErrCorrupt) {
		return cause
	}
	s.damage, s.loses = append(s.damage, cause), true
	return nil
}

// rescue returns a sound segment as it is. For a damaged one it returns a new one
// with the live records that can be read, or the zero value if there are none.
func (s *salvager) rescue(listed listedSegment) (listedSegment, error) {
	seg, spilled, err := listed.open(s.cfg.FS)
	if err != nil {
		return listedSegment{}, s.lose(err)
	}
	defer seg.release()
	cause := seg.verify()
	if cause == nil {
		return listed, nil
	}
	part := index.Part{Source: seg.Segment, Deleted: spilled.With(listed.recent...)}
	lost, err := seg.Unreadable(part.Deleted)
	if err != nil {
		return listedSegment{}, err
	}
	cause = fmt.Errorf("%w; %d of its %d records cannot be read", cause, len(lost), live(part))
	if len(lost) == 0 {
		s.damage = append(s.damage, cause)
	} else if err := s.lose(cause); err != nil {
		return listedSegment{}, err
	}
	if part.Deleted = part.Deleted.With(lost...); live(part) == 0 {
		return listedSegment{}, nil
	}
	mended, err := s.writeSegment(s.current.Load().basis(), func(w io.Writer, like *index.Segment) error {
		_, err := index.Mend(w, []index.Part{part}, like, nil)
		return err
	})
	if err != nil {
		return listedSegment{}, s.lose(err)
	}
	defer mended.release()
	s.made = append(s.made, fileName(mended.file, segmentSuffix))
	return listedSegment{file: mended.file, size: uint64(mended.Size()), newest: listed.newest}, nil
}

// restart saves what the store now shows as segments and an empty log, and sets
// aside whichever of names that leaves out.
func (s *Store) restart(names []string) error {
	for s.freezeBufferLocked(); s.current.Load().frozen() >= 0; {
		if err := s.flushFrozen(); err != nil {
			return err
		}
	}
	if err := createMarker(s.cfg.FS, salvaging); err != nil {
		return err
	}
	if err := s.prepareLog(); err != nil {
		return err
	}
	needed := s.catalogueLocked().files()
	return s.setAside(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(needed, name) }))
}

// salvaging is an empty file that exists while a salvage may have given up files that it has not yet set aside.
// Open then sets aside the files that nothing names, which it would otherwise remove.
const salvaging = "salvaging"

// setAside ends a salvage.
func (s *Store) setAside(names []string) error {
	dir := s.cfg.FS
	for _, name := range names {
		if err := unlessAbsent(dir.Rename(name, AsidePrefix+name)); err != nil {
			return err
		}
	}
	if err := dir.SyncDir("."); err != nil {
		return err
	}
	return unlessAbsent(dir.Remove(salvaging))
}
