package store

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/vfs"
)

// Open recovers the store in cfg.FS, or makes an empty one. It reads the logs and
// each segment's footer; the rest of a segment is checked when first used. Damage
// is vfs.ErrCorrupt. Maintain may have work at once.
func Open(cfg Config) (*Store, error) { return open(cfg, standardLimits) }

func open(cfg Config, l limits) (*Store, error) {
	s := newStore(cfg, l)
	if err := s.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store: %w", err), s.Close())
	}
	return s, nil
}

func newStore(cfg Config, l limits) *Store {
	s := &Store{cfg: cfg, limits: l, leading: make(chan struct{}, 1), turn: make(chan struct{}, 1), buffer: index.NewBuffer()}
	empty := &Snapshot{archive: cfg.Archive}
	empty.addBuffer(s.buffer)
	s.publish(empty)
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
	s.numberAfter(names)
	if err := s.load(c); err != nil {
		return err
	}
	extents, err := c.replayFiles(s.cfg.FS, s.redo)
	if err != nil {
		return err
	}
	if err := s.resume(c.logs, extents); err != nil {
		return err
	}
	s.noteSpares(names)
	unused := s.unusedLocked(names)
	if cutShort, err := exists(s.cfg.FS, salvaging); err != nil {
		return err
	} else if cutShort {
		return s.setAside(unused)
	}
	s.discard(unused...)
	return nil
}

// unusedLocked returns those of names that the store does not need as it is now, reusing their memory.
func (s *Store) unusedLocked(names []string) []string {
	needed := append(s.catalogueLocked().files(), catalogueName)
	s.current.Load().eachSegment(func(seg *segment) { needed = append(needed, fileName(seg.file, segmentSuffix)) })
	slices.Sort(needed)
	return slices.DeleteFunc(names, func(name string) bool {
		_, found := slices.BinarySearch(needed, originalOf(name))
		return found
	})
}

// numberAfter has new files numbered after those in names.
func (s *Store) numberAfter(names []string) {
	for _, name := range names {
		s.lastFile.Store(max(s.lastFile.Load(), fileNumber(name)))
	}
}

// load publishes the catalogue's segments.
func (s *Store) load(c *catalogue) error {
	next := s.draft()
	next.seq, next.flushed, next.removed = c.flushed, c.flushed, c.removed
	next.origins[0].after, s.tail.after = c.flushed, c.flushed
	for _, listed := range slices.Backward(c.segments) {
		seg, spilled, err := listed.open(s.cfg.FS)
		if err != nil {
			return err
		}
		defer seg.release()
		s.watch(seg)
		next.addSegment(seg, listed.newest)
		next.parts[0].Deleted = spilled.With(listed.recent...)
	}
	s.publish(next)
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

// redo applies a batch from the log again.
func (s *Store) redo(e entry) error {
	if e.segment != 0 {
		return s.redoBulk(e)
	}
	s.unloadReplayed()
	ops, err := e.ops()
	if err != nil {
		return err
	}
	// A buffer becomes one segment, and the logs may hold what the last process had in two buffers.
	if held := s.current.Load().openBuffer().Len(); held > 0 && held+len(ops) > s.limits.segment {
		s.freezeBufferLocked()
	}
	plan := newPlan(s.current.Load())
	plan.lenient = true
	if err := plan.add(ops, sightingOf(ops)); err != nil {
		return err
	}
	if s.cfg.Mirrored {
		s.keep(commit{last: e.seq, frame: appendEntry(nil, e.seq, nil, ops)})
	}
	s.carryOutLocked(plan)
	return nil
}

// unloadReplayed turns a very large buffer into a segment before a replay goes on. A process that was killed for lack of
// memory must not need more to start. If the disk takes no segment, the buffer waits for Maintain.
func (s *Store) unloadReplayed() {
	if s.current.Load().openBuffer().Bytes() < backlogFactor*s.limits.backlog {
		return
	}
	for s.freezeBufferLocked(); s.current.Load().frozen() >= 0 && s.flushFrozen() == nil; {
	}
}

func (s *Store) redoBulk(e entry) error {
	seg, err := openSegment(s.cfg.FS, e.segment, int64(e.size))
	if err != nil {
		return err
	}
	defer seg.release()
	s.watch(seg)
	rivals, err := s.rivalsOf(seg)
	if err == nil {
		s.keep(commit{e.seq, appendEntry(nil, e.seq, seg, nil), seg})
		s.attachLocked(seg, rivals.byPart())
	}
	return err
}

// rivalsOf finds the records that a bulk batch's segment replaces.
func (s *Store) rivalsOf(seg *segment) (*sighting, error) {
	rivals := new(sighting)
	if err := seg.IDs(index.Bitmap{}, func(id []byte) { rivals.seek(string(id)) }); err != nil {
		return nil, err
	}
	return rivals, s.look(rivals, nil)
}

// resume makes what was read from the logs durable, and goes on in the last.
func (s *Store) resume(logs []uint64, extents []commitlog.Extent) error {
	s.logs = logs
	if len(logs) > 0 && !slices.ContainsFunc(extents, func(e commitlog.Extent) bool { return e.Sealed }) {
		s.owed = s.Seq() + 1
	}
	if len(logs) == 0 {
		if err := s.prepareLog(); err != nil {
			return err
		}
		s.useLog(s.nextLog)
		s.nextLog = nil
	}
	for i, file := range logs {
		log, err := commitlog.Resume(s.cfg.FS, fileName(file, logSuffix), extents[i])
		if err != nil {
			return err
		}
		s.keepSpare(log, fileName(file, logSuffix))
		s.useLog(log)
	}
	return nil
}
