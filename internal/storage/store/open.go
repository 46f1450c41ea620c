package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
)

// Open recovers the store in cfg.FS, or makes an empty one. It reads the logs and
// each segment's footer; the rest of a segment is checked when first used. Damage
// is vfs.ErrCorrupt. Maintain may have work at once.
func Open(cfg Config) (*Store, error) { return open(cfg, standardLimits.within(cfg.Spare.Memory)) }

func open(cfg Config, l limits) (*Store, error) {
	s := newStore(cfg, l)
	if err := s.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store: %w", err), s.Close())
	}
	return s, nil
}

// newStore puts the parts together, and touches no file.
func newStore(cfg Config, l limits) *Store {
	if cfg.Process == 0 {
		cfg.Process = rand.Uint64() | 1
	}
	s := &Store{cfg: cfg, limits: l, turn: make(turn, 1)}
	s.shelves = shelf.NewClient(cmp.Or(cfg.Shelves, shelf.Isolated()))
	s.folder = &folder{fs: cfg.FS, wake: s.wake}
	s.current = newCurrent(&Snapshot{archive: cfg.Archive, shelves: s.shelves}, &s.limits, s.folder)
	s.queue = &queue{limits: &s.limits, leading: make(chan struct{}, 1)}
	s.stage = &stage{limits: &s.limits, folder: s.folder, current: s.current, readOnly: cfg.ShowsPending}
	s.tail = &tail{limits: &s.limits, mirrored: cfg.Mirrored}
	s.wal = &wal{folder: s.folder, turn: s.turn, current: s.current, tail: s.tail, wake: s.wake}
	s.saver = &saver{limits: &s.limits, folder: s.folder, turn: s.turn, current: s.current, tail: s.tail, wal: s.wal, wake: s.wake, closed: s.closed.Load}
	s.goneLists = &goneLists{folder: s.folder, turn: s.turn, current: s.current, saving: &s.saver.saving, wall: s.Wall, forwarded: cfg.Forwarded}
	s.hiddenGone = &hiddenGone{current: s.current, lists: s.goneLists}
	s.long = &longMerges{limits: &s.limits, spare: &s.cfg.Spare, folder: s.folder, turn: s.turn, current: s.current, wake: s.wake, closed: s.closed.Load}
	s.policy = &policy{limits: &s.limits, current: s.current, long: s.long}
	s.rewriter = &rewriter{
		limits: &s.limits, folder: s.folder, turn: s.turn, current: s.current, policy: s.policy, long: s.long,
		save: s.saver.save, wake: s.wake, closed: s.closed.Load,
	}
	s.cutter = &cutter{
		limits: &s.limits, spare: &s.cfg.Spare, folder: s.folder, turn: s.turn, current: s.current, long: s.long, rewriter: s.rewriter,
		wake: s.wake, closed: s.closed.Load,
	}
	s.scrubber = &scrubber{current: s.current, saver: s.saver, wake: s.wake}
	return s
}

func (s *Store) recover() error {
	c, names, err := findCatalogue(s.cfg.FS)
	if c != nil {
		// The last process may have died between renaming the catalogue and syncing that.
		err = s.cfg.FS.SyncDir(".")
	} else if err == nil {
		c = &catalogue{}
		err = c.save(s.cfg.FS)
	}
	if err != nil {
		return err
	}
	s.folder.numberAfter(names)
	if err := s.load(c); err != nil {
		return err
	}
	r, err := c.replayFiles(s.cfg.FS, s.redo)
	if err == nil {
		err = s.reopenPending(r)
	}
	if err != nil {
		return err
	}
	s.saver.released.Store(c.released)
	if err := s.resume(c.logs, r.extents); err != nil {
		return err
	}
	if c.released {
		s.folder.unsaved.Store(true)
	}
	if r.mark.Note != nil && s.cfg.Clock != nil { // the files may be a fresh copy of the other machine's
		s.foreign.forget(s.cfg.Clock().Mono)
	}
	s.stage.findTagged(names)
	s.saver.noteSpares(names)
	unused := s.unusedLocked(names)
	if cutShort, err := exists(s.cfg.FS, salvaging); err != nil {
		return err
	} else if cutShort {
		return s.folder.setAside(unused)
	}
	s.folder.discard(unused...)
	return nil
}

// unusedLocked returns those of names that the store does not need as it is now, reusing their memory.
func (s *Store) unusedLocked(names []string) []string {
	needed := append(s.saver.catalogueLocked().files(), catalogueName)
	s.current.Load().eachSegment(func(seg *segment) { needed = append(needed, fileName(seg.file, segmentSuffix)) })
	needed = append(needed, goneNames(s.current.Load().past.lists)...)
	s.stage.each(func(f *stagedFile) bool {
		needed = append(needed, f.names()...)
		return false
	})
	slices.Sort(needed)
	return slices.DeleteFunc(names, func(name string) bool {
		_, found := slices.BinarySearch(needed, originalOf(name))
		return found
	})
}

// load publishes the catalogue's segments.
func (s *Store) load(c *catalogue) (err error) {
	next := s.current.draft()
	if next.shelved, err = c.loadShelved(s.cfg.FS); err != nil {
		return err
	}
	s.saver.shelved = c.shelved
	next.seq, next.flushed, next.removed = c.flushed, c.flushed, c.removed
	next.clock, next.hidings, next.shelvesExpose = c.clock, c.hidings, c.shelvesExpose
	next.tokens = c.tokens
	next.senders = c.senders
	next.origins[0].after, next.runs, next.past = c.flushed, c.runs, c.past
	s.tail.mark, s.tail.durable, s.catalogued = c.beginReplay(nil).mark, c.mark, c.seq
	if c.released {
		next.runs = s.newHistory(0)
	}
	for _, listed := range slices.Backward(c.segments) {
		seg, spilled, err := listed.open(s.cfg.FS)
		if err != nil {
			return err
		}
		defer seg.release()
		s.folder.watch(seg)
		next.addSegment(seg, listed.newest)
		if next.parts[0].Deleted = spilled.With(listed.recent...); listed.exposing {
			next.origins[0].exposing = 1
		}
	}
	s.current.publish(next)
	return nil
}

// open returns the segment, which the caller releases, and its spilled deletions.
func (l listedSegment) open(dir vfs.FS) (seg *segment, spilled index.Bitmap, err error) {
	if seg, err = openSegment(dir, l.file, int64(l.size)); err != nil {
		return nil, spilled, err
	}
	if l.spilled != 0 {
		if spilled, err = loadDeleted(dir, l.spilled, seg.Len()); err != nil {
			seg.release()
			return nil, spilled, err
		}
	}
	seg.spilled, seg.recent = l.spilled, l.recent
	return seg, spilled, nil
}

// redo shows an entry from the log again. One that is flushed is only kept for the other machine.
func (s *Store) redo(l logged) error {
	if l.Seq <= s.Seq() {
		if s.tail.keep(kept{logged: l}); l.Kind == kindStaged {
			s.tail.fileless = l.Seq
		}
		return nil
	}
	s.unloadReplayed()
	e, err := decode(l)
	if err == nil {
		err = s.reopen(e)
	}
	if err != nil {
		return err
	}
	return s.showLocked(e.Seq)
}

// reopen makes pending an entry that the log has.
func (s *Store) reopen(e *decoded) error {
	if e.Kind == kindStaged {
		seg, err := openSegment(s.cfg.FS, e.file, e.staged.Size)
		if err != nil {
			return err
		}
		s.folder.watch(seg)
		s.stage.add(&stagedFile{Staged: e.staged, seg: seg})
		if err := s.stage.attach(e, seg); err != nil {
			return err
		}
	}
	s.tail.pending = append(s.tail.pending, e)
	s.tail.waiting.Store(true)
	s.wal.loggedAllLocked()
	return nil
}

// reopenPending ends a replay.
func (s *Store) reopenPending(r *replayed) error {
	for _, l := range r.pending {
		e, err := decode(l)
		if err == nil {
			err = s.reopen(e)
		}
		if err != nil {
			return err
		}
		s.ahead.add(e)
	}
	s.tail.mark = overlay(s.tail.mark, r.mark)
	s.tail.durable = s.tail.mark
	s.wal.loggedAllLocked()
	if s.wal.settleLocked(); s.cfg.ShowsPending {
		return s.showLocked(r.last())
	}
	return nil
}

// unloadReplayed turns a very large buffer into a segment before a replay goes on. A process that was killed for lack of
// memory must not need more to start. If the disk takes no segment, the buffer waits for Maintain.
func (s *Store) unloadReplayed() {
	if s.current.Load().openBuffer().Bytes() < backlogFactor*s.limits.backlog {
		return
	}
	for s.current.freezeBufferLocked(); s.current.Load().frozen() >= 0 && s.flushFrozen() == nil; {
	}
}

// resume makes what was read from the logs durable, and goes on in the last.
func (s *Store) resume(logs []uint64, extents []commitlog.Extent) error {
	if s.openedAt = s.Seq(); len(logs) == 0 {
		if err := s.prepareLog(); err != nil {
			return err
		}
		return s.wal.switchLocked()
	}
	if !slices.ContainsFunc(extents, func(e commitlog.Extent) bool { return e.Sealed }) {
		s.owed = s.Seq() + 1
	}
	return s.wal.resume(logs, extents)
}
