package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
)

// Salvage makes a damaged store usable, at the price of records. It leaves out the records
// that cannot be read, and the commits that neither a log nor its spare has whole, which also undoes the
// deletions in those. It returns what was wrong, and touches a sound store not at all. The files that
// it gives up are kept, with AsidePrefix before their names. A store that lacks its catalogue and the spare of that,
// or has a file of a newer format, is refused.
//
// Before it changes what a damaged store holds it calls announce, unless that is nil, and goes on only if that succeeds.
// It needs the archive's shelves only if commits are lost.
func Salvage(dir vfs.FS, shelves shelf.Access, announce func(loses bool) error) (damage []error, err error) {
	return salvage(dir, shelves, true, announce)
}

// Mend is Salvage for damage that costs no record. Any other is vfs.ErrCorrupt, and changes no record.
func Mend(dir vfs.FS) (damage []error, err error) { return salvage(dir, shelf.Access{}, false, nil) }

// salvager is a store that is being opened from what can be read of its files.
type salvager struct {
	*Store
	mayLose bool
	loses   bool // some of the damage costs records
	damage  []error
	listed  []listedSegment // the catalogue's, as they were found
	made    []string        // new segments, which nothing names yet
	access  shelf.Access
	// gapped says that an entry is lost which the catalogue does not cover, and doubtful has the ids of those after it.
	gapped   bool
	doubtful []string
}

func salvage(dir vfs.FS, shelves shelf.Access, mayLose bool, announce func(loses bool) error) (damage []error, err error) {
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
	s := &salvager{Store: newStore(Config{FS: dir}, standardLimits), access: shelves, mayLose: mayLose, damage: damage, listed: c.segments}
	defer func() { err = errors.Join(err, s.Close()) }()
	names = append(names, c.files()...) // a lost file's number is not used again
	s.folder.numberAfter(names)
	if err = s.read(c); err == nil && announce != nil {
		err = announce(s.loses)
	}
	if err != nil {
		s.folder.discard(s.made...)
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
	_, err := c.replayFiles(s.cfg.FS, func(logged) error { return nil })
	err = s.lose(err)
	r := c.beginReplay(s.redoRemains)
	r.gaps, s.gaps = true, s.mayLose
	for i := 0; i < len(c.logs) && err == nil; i++ {
		err = s.replayRemains(r, fileName(c.logs[i], logSuffix))
	}
	if err == nil {
		err = s.lose(r.show(c.seq))
	}
	if err == nil && !s.loses {
		err = s.lose(s.checkPending(r))
	}
	switch {
	case err != nil:
		return err
	case !s.loses:
		return s.reopenPending(r)
	}
	// The log is no longer one that a leader made, so it ends with what can be shown, and no earlier position is in it.
	err = s.lose(r.show(math.MaxUint64))
	next := s.current.revision()
	if err == nil {
		err = s.killDoubtful(next)
	}
	epoch := next.Position().Epoch
	next.runs = s.newHistory(epoch)
	next.noteLoss()
	s.current.publish(next)
	s.tail.close()
	s.tail.mark = entry.Mark{Epoch: epoch, Floor: next.seq, Shown: next.seq, Note: r.mark.Note}
	s.tail.durable = s.tail.mark
	return err
}

// checkPending verifies the files of the pending entries, which must stay as they are.
func (s *salvager) checkPending(r *replayed) (err error) {
	for i := 0; i < len(r.pending) && err == nil; i++ {
		err = r.pending[i].stagedFile(func(file uint64, size int64) error {
			seg, err := openSegment(s.cfg.FS, file, size)
			if err != nil {
				return err
			}
			defer seg.release()
			return seg.verify()
		})
	}
	return err
}

// replayRemains reads each frame that a log or its spare has whole, whatever is lost before it.
func (s *salvager) replayRemains(r *replayed, name string) error {
	log, err := vfs.ReadFile(s.cfg.FS, name)
	if err = unlessAbsent(err); err != nil {
		return err
	}
	log, _ = commitlog.Fill(log, readSpare(s.cfg.FS, name))
	commitlog.Remains(log, func(frame []byte) {
		if err == nil {
			err = s.lose(r.frame(frame))
		}
	})
	return err
}

// redoRemains shows an entry under its own number. Empty ones take the place of those that are lost. Since those
// may have deleted records, it seeks every id.
func (s *salvager) redoRemains(l logged) error {
	if l.Seq <= s.Seq() {
		return s.redo(l)
	}
	for s.tail.mark.Shown = s.Seq(); s.Seq()+1 < l.Seq; {
		if err := s.redo(s.emptyEntryLocked().logged); err != nil {
			return err
		}
		s.gapped = s.gapped || s.Seq() > s.catalogued
	}
	s.unloadReplayed()
	e, err := decode(l)
	if err != nil {
		return err
	}
	e.unsought = true
	if e.seekChanges(); e.Kind == kindStaged {
		sound, err := s.rescue(listedSegment{file: e.file, size: uint64(e.staged.Size), newest: e.Seq})
		if err != nil {
			return err
		}
		if e.file, e.staged.Size = sound.file, int64(sound.size); e.file == 0 {
			e.Kind = kindWrite
		}
	}
	if err = s.reopen(e); err == nil {
		err = s.showLocked(e.Seq)
	}
	for _, c := range slices.Concat(e.changes, e.replaced) {
		if s.gapped {
			s.doubtful = append(s.doubtful, c.id)
		}
	}
	s.withdrawLocked()
	return err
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
	part := index.Part{Source: seg, Deleted: spilled.With(listed.recent...), Written: listed.newest}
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
	mended, err := s.folder.writeSegment(s.current.Load().basis(), func(w io.Writer, like *index.Segment) error {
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

// restart saves what the store now shows as segments and a log of the entries above the floor,
// and sets aside whichever of names that leaves out.
func (s *Store) restart(names []string) error {
	for s.current.freezeBufferLocked(); s.current.Load().frozen() >= 0; {
		if err := s.flushFrozen(); err != nil {
			return err
		}
	}
	if err := createMarker(s.cfg.FS, salvaging); err != nil {
		return err
	}
	if err := s.wal.createLog(); err != nil {
		return err
	}
	var frame []byte
	err := s.tail.each(min(s.tail.mark.Floor, s.Seq()), func(k kept) bool {
		frame = appendEntry(frame, &k.logged)
		return true
	})
	if err == nil && frame != nil {
		err = s.wal.fillNext(frame)
	}
	if err == nil {
		err = s.saver.save()
	}
	if err != nil {
		return err
	}
	s.stage.findTagged(names)
	return s.folder.setAside(s.unusedLocked(names))
}

// salvaging is an empty file that exists while a salvage may have given up files that it has not yet set aside.
// Open then sets aside the files that nothing names, which it would otherwise remove.
const salvaging = "salvaging"

// setAside ends a salvage.
func (d *folder) setAside(names []string) error {
	dir := d.fs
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
