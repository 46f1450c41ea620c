package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
)

// A deleted or replaced record stays in the log until a flush, and in its segment until a merge. Its words
// and even its whole body may stay for good in a phrase book, which segments hand on to one another.
//
// A purge leaves none of that. It starts a new era, and then replaces every log and segment of an earlier one.
// A segment of the new era is made from live records alone, and borrows a book only from another such.
//
// Another process asks for a purge with a file, which the store renames as the purge goes on.
// A purge that a restart cuts short begins again.
const (
	purgeAsked = "purge"
	purgeBegun = "purging"
	purgeDone  = "purged"
)

// RequestPurge asks the store in dir, whether it is open or not, to rid its files of all that has been deleted or replaced so far.
// The store goes on remembering the changes after the sequence upTo, however late or often the purge begins.
func RequestPurge(dir vfs.FS, upTo uint64) error {
	if upTo == AllChanges { // which needs no room on the disk
		return createMarker(dir, purgeAsked)
	}
	return vfs.WriteFile(dir, purgeAsked, strconv.AppendUint(nil, upTo, 10))
}

// AllChanges has a purge forget every change that comes before it begins.
const AllChanges = math.MaxUint64

// purgeLimit returns the upTo of the purge that has begun.
func purgeLimit(dir vfs.FS) (uint64, error) {
	text, err := vfs.ReadFile(dir, purgeBegun)
	if upTo, none := strconv.ParseUint(string(text), 10, 64); none == nil {
		return upTo, err
	}
	return AllChanges, err
}

func createMarker(dir vfs.FS, name string) error {
	f, err := dir.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), dir.SyncDir("."))
}

// Purged reports whether the last request has been met. If the request was lost, as when a mirror's files are replaced, it asks again.
func Purged(dir vfs.FS, upTo uint64) (bool, error) {
	// A request moves through the names in this order, so it cannot slip between two looks.
	for _, name := range []string{purgeAsked, purgeBegun, purgeDone} {
		if found, err := exists(dir, name); found || err != nil {
			return found && name == purgeDone, err
		}
	}
	return false, RequestPurge(dir, upTo)
}

// NeverPurged reports whether the store's folder is sure to have no mark of a purge, finished or not.
func (s *Store) NeverPurged() bool {
	return !slices.ContainsFunc([]string{purgeAsked, purgeBegun, purgeDone}, func(name string) bool {
		found, err := exists(s.cfg.FS, name)
		return found || err != nil
	})
}

func exists(dir vfs.FS, name string) (bool, error) {
	f, err := dir.OpenRead(name)
	if err != nil {
		return false, unlessAbsent(err)
	}
	return true, f.Close()
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Purge does a whole purge of a store that nothing else is using or maintaining, unless stop ends it early.
func (s *Store) Purge(upTo uint64, stop func() bool) error {
	if err := RequestPurge(s.cfg.FS, upTo); err != nil {
		return err
	}
	s.turn.lock()
	settled := s.tail.onlySetupsAboveFloor()
	s.turn.unlock()
	if !settled {
		return errors.New("the log has writes that the archive's other machine may still need: start both, and the purge will go on")
	}
	for p := new(patrol); !stop(); {
		if err := errors.Join(s.wal.carrySetups(), s.followPurge(p)); err != nil || !p.purging {
			return err
		}
		if _, err := s.Maintain(); err != nil && !errors.Is(err, errMended) {
			return err
		}
	}
	return ErrStopped
}

// followPurge begins a purge that was asked for, or ends one that Maintain has carried out.
func (s *Store) followPurge(p *patrol) error {
	s.followPurgeOfShelves(p)
	dir := s.cfg.FS
	asked, err := exists(dir, purgeAsked)
	switch {
	case asked:
		if err = unlessAbsent(dir.Remove(purgeDone)); err == nil {
			err = dir.Rename(purgeAsked, purgeBegun)
			p.resumed = false // a rename that fails may still take effect
		}
	case err == nil && !p.resumed:
		asked, err = exists(dir, purgeBegun)
		p.resumed = err == nil
	}
	switch {
	case err != nil:
		return err
	case asked:
		upTo, err := purgeLimit(dir)
		if p.resumed = err == nil; err != nil {
			return err
		}
		p.purging, p.lastOldFile = true, s.beginEra(upTo)
		p.ruinedFor, p.retryAt = 0, 0
	case p.purging:
		if done, err := s.finishPurge(p.lastOldFile); !done {
			return err
		}
		p.purging = false
	}
	return nil
}

// beginEra returns the number of the last file that was begun in an earlier era.
func (s *Store) beginEra(upTo uint64) (lastOldFile uint64) {
	purged, upTo := s.hiddenGone.beforePurge(upTo)
	emptied := s.emptiedSources()
	resume := s.stage.pause() // every batch that has borrowed an old book is then staged
	defer resume()
	s.turn.lock()
	defer s.turn.unlock()
	next := s.current.draft()
	next.era++
	next.past.purged = purged
	next.senders = next.senders.withVeiled(emptied)
	next.past.horizon = max(next.past.horizon, min(next.past.lastGone(), upTo)) // so the next flush removes them
	s.current.publish(next)
	s.wal.retireLogsLocked()
	return s.folder.lastFile.Load()
}

// purge rewrites the smallest segment of an earlier era, and reports whether it did.
func (r *rewriter) purge() (bool, error) {
	if r.current.Load().lineup.unpurged == 0 {
		return false, nil
	}
	return r.mergeOne(func(snap *Snapshot, part int) bool { return snap.unpurged(part) })
}

func (snap *Snapshot) unpurged(part int) bool {
	seg := snap.origins[part].segment
	return seg != nil && seg.era < snap.era
}

// merger returns how to merge a claim's inputs. One that is exposing, or of an earlier era, must hand on nothing but its live records.
func (c *claim) merger() merger {
	if c.exposing || slices.ContainsFunc(c.segments, func(seg *segment) bool { return seg.era < c.era }) {
		return index.Mend
	}
	return index.Merge
}

// finishPurge reports whether no file of an earlier era is left. It removes every file in the directory that the
// store does not use, whatever left it there, but for those that it may be writing.
func (s *Store) finishPurge(lastOldFile uint64) (done bool, err error) {
	// A segment of an earlier era can only come of the stage, a flush or a merge of others, so once there is none there will be none.
	era := s.current.Load().era
	flushed := !s.stage.each(func(f *stagedFile) bool { return !f.free && f.seg.era < era }) && !s.wal.retiring()
	snap := s.Snapshot()
	defer snap.Release()
	for part, seg := range snap.lineup.segments {
		if snap.unpurged(part) && seg.ruined.Load() {
			return false, fmt.Errorf("a purge cannot rewrite %s: %w", fileName(seg.file, segmentSuffix), vfs.ErrCorrupt)
		}
	}
	if !flushed || snap.lineup.unpurged > 0 {
		return false, nil
	}
	dir := s.cfg.FS
	if err := s.saver.save(); err != nil { // which removes the files that were replaced
		return false, err
	}
	if err = s.removeUnused(lastOldFile); err != nil {
		return false, err
	}
	s.turn.lock()
	next := s.current.revision()
	next.purges++
	s.current.publish(next)
	s.turn.unlock()
	err = unlessAbsent(dir.Rename(purgeBegun, purgeDone)) // as after one that failed, and took effect
	return err == nil, err
}

// removeUnused durably removes the files that are not needed, except those numbered after lastOldFile. No file up to that
// number may be on its way into use.
func (s *Store) removeUnused(lastOldFile uint64) error {
	s.saver.saving.Lock() // so that no catalogue is being written
	defer s.saver.saving.Unlock()
	dir := s.cfg.FS
	names, err := dir.List(".")
	s.turn.lock()
	names = slices.DeleteFunc(s.unusedLocked(names), func(name string) bool {
		return IsMarker(name) || fileNumber(name) > lastOldFile || s.folder.isGarbageLocked(originalOf(name))
	})
	s.turn.unlock()
	for _, name := range names {
		err = errors.Join(err, unlessAbsent(dir.Remove(name)))
	}
	return errors.Join(err, dir.SyncDir("."))
}
