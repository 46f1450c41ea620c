package store

import (
	"cmp"
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
)

// Apply is the whole of a write for a store that no register orders: its entries are of epoch 0, and are shown once they are synced.

// ErrPending refuses Apply and Follow while the register has entries in the log that it has neither shown nor durably dropped.
var ErrPending = errors.New("the archive has writes whose outcome is not settled")

// Apply makes ops happen in order, all or none, and returns the batch's sequence
// number once it is durable and visible. After an error that is Refused, nothing
// has changed. After any other error the batch is not visible, but a restart may
// find it, until a later call has succeeded or been refused. No ops change no record.
func (s *Store) Apply(ops []Op) (seq uint64, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.working.RUnlock()
	if err := s.saver.migrate(); err != nil {
		return 0, err
	}
	if len(ops) == 0 {
		if err := s.alone(s.outnumberFailedLocked); err != nil {
			return 0, err
		}
		return s.Seq(), nil
	}
	defer s.wakeIfDue()
	b, err := s.prepare(ops, s.limits.bulk)
	if err != nil {
		return 0, err
	}
	if widen := ops[0].Widen; widen != nil {
		defer widen(b.outline())()
	}
	switch {
	case b.file != nil:
		defer s.endStaged(b.file)
	case b.own == nil:
		return s.queue.join(&request{Batch: b, done: make(chan struct{})}, s.lead)
	}
	s.queue.awaitQueued()
	err = s.alone(func() (err error) {
		seq, err = s.applyLocked(b)
		return err
	})
	return seq, err
}

// alone calls do with logging and the turn, when no entry is pending.
func (s *Store) alone(do func() error) error {
	s.wal.logging.Lock()
	defer s.wal.logging.Unlock()
	s.turn.lock()
	defer s.turn.unlock()
	t := s.tail
	if s.wal.unwrittenLocked() > 0 || len(t.pending) > 0 && t.pending[len(t.pending)-1].Epoch != 0 {
		return ErrPending
	}
	if len(t.pending) > 0 { // an effect has failed
		if err := s.showLocked(t.last()); err != nil {
			return err
		}
	}
	return do()
}

// applyLocked commits a batch that shares its frame with no other.
func (s *Store) applyLocked(b *Batch) (uint64, error) {
	in, urgent := freeRoom, b.own != nil && b.own.urgent
	if urgent {
		in = reserveToo
	}
	if err := s.skipFailedLocked(in); err != nil {
		return 0, err
	}
	e, err := s.decideLocked(b)
	if Refused(err) {
		err = cmp.Or(s.outnumberFailedLocked(), err)
	}
	if err == nil && !urgent {
		err = s.tail.fitsMirrorLocked(kept{e.logged, e.seg}.size())
	}
	if err == nil {
		s.addLocked(s.beginRunLocked(e))
		err = s.commitLocked(in)
	}
	if err != nil {
		return 0, err
	}
	return e.Seq, nil
}

// endStaged removes a file of epoch 0 if its write has failed. If the log may still name it, it stays until the next Open or purge.
func (s *Store) endStaged(file *stagedFile) {
	this := func(f *stagedFile) bool { return f == file }
	if !s.stage.each(this) {
		return
	}
	s.wal.logging.Lock()
	defer s.wal.logging.Unlock()
	if s.wal.discardFailed() == nil {
		s.stage.remove(this)
	} else {
		s.stage.take(this)
		file.seg.release()
	}
}

// beginRunLocked has the next entry name this process, if none has yet.
func (s *Store) beginRunLocked(e *decoded) *decoded {
	if at := s.current.Load().Position(); len(s.tail.pending) == 0 && (at.Epoch != 0 || at.Process != s.cfg.Process) {
		e.Process = s.cfg.Process
	}
	return e
}

func (s *Store) wakeIfDue() {
	if now := s.current.Load(); s.flushDue() || now.wasteful || slices.ContainsFunc(now.origins, origin.exposes) {
		s.wake()
	}
}

// lead commits the next group.
func (s *Store) lead() {
	var noRoom error
	if !s.folder.full.Load() || !s.queue.onlyDeletesWait() {
		noRoom = s.makeRoom()
	}
	err := s.alone(func() error {
		s.commitGroupLocked(s.queue.takeGroup(), noRoom)
		return nil
	})
	if err != nil {
		finish(s.queue.takeGroup(), err)
	}
}

func adds(req *request) bool { return !deletesOnly(req.ops) }

// commitGroupLocked finishes every request of a group. NoRoom is the error of the flush that they waited for, if any.
func (s *Store) commitGroupLocked(group []*request, noRoom error) {
	if noRoom != nil {
		group = slices.DeleteFunc(group, func(req *request) bool {
			err := unlessFullFor(req.ops, noRoom)
			if err != nil {
				finish([]*request{req}, err)
			}
			return err != nil
		})
	}
	if slices.ContainsFunc(group, adds) {
		err := s.tryLocked(group, freeRoom)
		if !vfs.NoRoom(err) && !errors.Is(err, ErrNoHold) {
			finish(group, err)
			return
		}
		finish(slices.DeleteFunc(slices.Clone(group), func(req *request) bool { return !adds(req) }), err)
		group = slices.DeleteFunc(group, adds)
	}
	if len(group) > 0 {
		finish(group, s.tryLocked(group, reserveToo))
	}
}

// tryLocked logs and shows those batches of a group that are not refused. Its error is that of them all.
func (s *Store) tryLocked(group []*request, in room) error {
	if err := s.skipFailedLocked(in); err != nil {
		return err
	}
	for _, req := range group {
		e, err := s.decideLocked(req.Batch)
		if req.seq, req.err = 0, err; err == nil {
			req.seq = e.Seq
			s.addLocked(s.beginRunLocked(e))
		}
	}
	if s.wal.unwrittenLocked() == 0 {
		return s.outnumberFailedLocked()
	}
	if slices.ContainsFunc(group, adds) {
		if err := s.tail.fitsMirrorLocked(int64(s.wal.unwrittenLocked())); err != nil {
			s.withdrawLocked()
			return err
		}
	}
	return s.commitLocked(in)
}

// commitLocked is offerLocked for entries that change records, or may.
func (s *Store) commitLocked(in room) error {
	err := s.offerLocked(in)
	if err != nil {
		s.owed = s.offered + 1
	}
	return err
}

// offerLocked logs and shows the pending entries, or withdraws them if the log fails.
func (s *Store) offerLocked(in room) error {
	s.offered = s.tail.last()
	if err := s.wal.writeLocked(in); err != nil {
		s.withdrawLocked()
		return err
	}
	return s.showLocked(s.offered)
}

// withdrawLocked forgets the pending entries, none of which is synced.
func (s *Store) withdrawLocked() {
	s.wal.forgetFrameLocked()
	s.replaceLocked(s.Seq() + 1)
}
