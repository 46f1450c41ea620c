package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/vfs"
)

// Salvage makes a damaged store usable, at the price of records. It leaves out the records
// that cannot be read, and the commits that neither a log nor its spare has whole, which also undoes the
// deletions in those. It returns what was wrong, and touches a sound store not at all. The files that
// it gives up are kept, with AsidePrefix before their names. A store that lacks its catalogue and the spare of that,
// or has a file of a newer format, is refused.
//
// Before it changes what a damaged store holds it calls announce, unless that is nil, and goes on only if that succeeds.
func Salvage(dir vfs.FS, announce func(loses bool) error) (damage []error, err error) {
	return salvage(dir, true, announce)
}

// Mend is Salvage for damage that costs no record. Any other is vfs.ErrCorrupt, and changes no record.
func Mend(dir vfs.FS) (damage []error, err error) { return salvage(dir, false, nil) }

// salvager is a store that is being opened from what can be read of its files.
type salvager struct {
	*Store
	mayLose bool
	loses   bool // some of the damage costs records
	damage  []error
	listed  []listedSegment // the catalogue's, as they were found
	made    []string        // new segments, which nothing names yet
}

func salvage(dir vfs.FS, mayLose bool, announce func(loses bool) error) (damage []error, err error) {
	if err := CheckFormats(dir); err != nil {
		return nil, err
	}
	if _, err := Verify(dir); !errors.Is(err, vfs.ErrCorrupt) {
		return nil, err
	}
	if damage, err = restoreFromSpares(dir); err != nil {
		return nil, err
	}
	if len(damage) > 0 {
		if _, err := Verify(dir); err == nil && announce != nil {
			return damage, announce(false)
		} else if !errors.Is(err, vfs.ErrCorrupt) {
			return damage, err
		}
	}
	c, names, err := findCatalogue(dir)
	if err != nil {
		return nil, fmt.Errorf("nothing says which records were deleted: %w", err)
	}
	s := &salvager{Store: newStore(Config{FS: dir}, standardLimits), mayLose: mayLose, damage: damage, listed: c.segments}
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
	_, err := c.replayFiles(s.cfg.FS, func(entry) error { return nil })
	err = s.lose(err)
	for i := 0; i < len(c.logs) && err == nil; i++ {
		err = s.replayRemains(fileName(c.logs[i], logSuffix))
	}
	return err
}

// replayRemains applies each batch that a log or its spare has whole, whatever is lost before it.
func (s *salvager) replayRemains(name string) error {
	log, err := vfs.ReadFile(s.cfg.FS, name)
	if err = unlessAbsent(err); err != nil {
		return err
	}
	log, _ = commitlog.Fill(log, readSpare(s.cfg.FS, name))
	commitlog.Remains(log, func(frame []byte) {
		if err == nil {
			err = s.lose(readEntries(frame, s.redoRemains))
		}
	})
	return err
}

// redoRemains applies a batch under its own number. Empty ones take the place of those that are lost.
func (s *salvager) redoRemains(e entry) error {
	if e.seq <= s.Seq() {
		return nil
	}
	for s.Seq()+1 < e.seq {
		if err := s.redo(entry{seq: s.Seq() + 1}); err != nil {
			return err
		}
	}
	if e.segment != 0 {
		sound, err := s.rescue(listedSegment{file: e.segment, size: e.size})
		if err != nil {
			return err
		}
		e.segment, e.size = sound.file, sound.size
	}
	return s.redo(e)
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
	dir := s.cfg.FS
	whole, _, cause := listed.open(dir)
	if cause == nil {
		cause = whole.verify()
		whole.release()
	}
	if !errors.Is(cause, vfs.ErrCorrupt) {
		return listed, cause
	}
	mapping, err := dir.Map(fileName(listed.file, segmentSuffix))
	if err != nil {
		return listedSegment{}, s.lose(mustExist(err))
	}
	defer mapping.Close()
	seg, err := index.Remains(mapping, int64(listed.size), readEssentials(dir, listed.file))
	var spilled index.Bitmap
	if err == nil && listed.spilled != 0 {
		spilled, err = loadDeleted(dir, listed.spilled, seg.Len())
	}
	if errors.Is(err, vfs.ErrCorrupt) {
		return listedSegment{}, s.lose(cause)
	} else if err != nil {
		return listedSegment{}, err
	}
	s.lendBooks(seg)
	part := index.Part{Source: seg, Deleted: spilled.With(listed.recent...)}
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

// lendBooks offers a damaged segment the phrase book of each in the catalogue, since most share one.
func (s *salvager) lendBooks(to *index.Segment) {
	for _, listed := range s.listed {
		if seg, err := openSegment(s.cfg.FS, listed.file, int64(listed.size)); err == nil {
			to.BorrowBook(seg.Segment)
			seg.release()
		}
	}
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
	return s.setAside(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(needed, originalOf(name)) }))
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
