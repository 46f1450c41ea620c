package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/entry"
)

// wal is the write-ahead log: its files, and the frame that is to be written next. Both commit paths go through it.
// It lets a file go once the current snapshot's segments have its entries, and the tail's floor has passed them.
type wal struct {
	folder  *folder
	turn    turn
	current *current
	tail    *tail
	wake    func()

	size    atomic.Int64 // of the log being written
	commits atomic.Uint64
	// retireUpTo is the number of the last log that must be replaced however small it is, or zero.
	retireUpTo atomic.Uint64
	retireFrom atomic.Uint64 // a flush helps with that once this entry is shown

	next *commitlog.Writer // the last of logs, if it is not in use yet; guarded by the store's flushing

	// logging is held while a frame is written. These change only with the turn as well.
	logging sync.Mutex
	log     *commitlog.Writer
	logged  uint64 // the last entry that the files hold

	// The turn guards the rest.
	logs []uint64 // oldest first
	ends []uint64 // for each of logs that takes no more writes, a sequence number that none of its batches exceeds
	// frame is what has been added since the last frame was begun, and noted says that the mark's note is among that.
	frame, spareFrame []byte
	noted             bool
}

// These add to the next frame.

func (w *wal) addEntryLocked(e *logged) {
	w.frame = appendEntry(slices.Grow(w.frame, len(e.Body)+entryOverhead), e)
}

func (w *wal) addDropLocked(from uint64) { w.frame = appendDrop(w.frame, from) }

func (w *wal) addMarkLocked(m entry.Mark) { w.frame = appendMark(w.frame, m) }

// addNoteLocked has the next sync write the note of the tail's mark.
func (w *wal) addNoteLocked() { w.noted = true }

// unwrittenLocked returns the bytes of the next frame.
func (w *wal) unwrittenLocked() int { return len(w.frame) }

// forgetFrameLocked empties the next frame.
func (w *wal) forgetFrameLocked() { w.frame = reusable(w.frame) }

// writeLocked makes the next frame durable, with no mark. It needs logging as well as the turn.
func (w *wal) writeLocked(in room) error {
	err := w.appendFrame(w.frame, in)
	if err == nil {
		w.loggedAllLocked()
	}
	return err
}

// loggedAllLocked notes that the files hold every entry.
func (w *wal) loggedAllLocked() {
	w.frame, w.logged = reusable(w.frame), w.tail.last()
	w.tail.mu.Lock()
	defer w.tail.mu.Unlock()
	w.tail.synced = w.logged
}

// sync makes the next frame durable, with the tail's mark. It leaves the turn to others while it writes.
func (w *wal) sync() error {
	w.logging.Lock()
	defer w.logging.Unlock()
	t := w.tail
	w.turn.lock()
	t.mu.Lock()
	frame, noted, mark, last, unchanged := w.frame, w.noted, t.mark, t.last(), t.synced
	due := len(frame) > 0 || noted || mark.Epoch != t.durable.Epoch ||
		w.current.Load().Position().Epoch != 0 && (mark.Shown > t.durable.Shown || mark.Floor > t.durable.Floor)
	w.frame, w.spareFrame, w.noted, t.syncing = w.spareFrame, nil, false, last
	t.mu.Unlock()
	w.turn.unlock()
	if !due {
		return nil
	}
	written := mark
	if !noted {
		written.Note = nil
	}
	err := w.appendFrame(appendMark(frame, written), reserveToo)

	w.turn.lock()
	defer w.turn.unlock()
	if err != nil {
		if len(frame) > 0 {
			w.frame = append(frame, w.frame[min(len(w.frame), 1):]...)
		}
		w.noted = w.noted || noted
		return err
	}
	w.spareFrame, w.logged = reusable(frame), last
	for i := range w.ends {
		w.ends[i] = min(w.ends[i], unchanged)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.durable, t.synced = mark, t.syncing
	return nil
}

// appendFrame needs logging.
func (w *wal) appendFrame(frame []byte, in room) error {
	if err := in(w.log, frame); err != nil {
		return fmt.Errorf("append to the log: %w", err)
	}
	w.size.Store(w.log.Size())
	w.commits.Add(1)
	return nil
}

// reusable returns the memory of a frame that has been written, unless it is large.
func reusable(frame []byte) []byte {
	if cap(frame) > 64<<10 {
		return nil
	}
	return frame[:0]
}

// discardFailed removes from the file a frame that it failed to take. It needs logging.
func (w *wal) discardFailed() error { return w.log.DiscardFailed() }

// still calls read while the files hold only durable frames and take no more, and returns their last entry.
func (w *wal) still(read func() error) (last uint64, err error) {
	w.logging.Lock()
	defer w.logging.Unlock()
	if err = w.discardFailed(); err == nil {
		err = read()
	}
	return w.logged, err
}

// begun reports whether some log is in use. None is in a salvage, or after an Open that failed early.
func (w *wal) begun() bool { return w.log != nil }

// seal tells the next Open that the log was ended in good order.
func (w *wal) seal() error { return w.log.Seal() }

func (w *wal) close() (err error) {
	for _, log := range []*commitlog.Writer{w.log, w.next} {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}
