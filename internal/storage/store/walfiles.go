package store

import (
	"errors"
	"math"
	"slices"

	"tidewater/internal/storage/commitlog"
)

// How the wal goes from one file to the next, and lets the old ones go.

// numbersLocked returns those of the logs, oldest first.
func (w *wal) numbersLocked() []uint64 { return slices.Clone(w.logs) }

// resume makes durable the logs that Open has read, and goes on in the last.
func (w *wal) resume(logs []uint64, extents []commitlog.Extent) error {
	w.logs = logs
	for i, file := range logs {
		log, err := commitlog.Resume(w.folder.fs, fileName(file, logSuffix), extents[i])
		if err != nil {
			return err
		}
		w.keepSpare(log, fileName(file, logSuffix))
		w.useLog(log)
	}
	return nil
}

// switchDue reports whether the log in use should end with the buffer that is being frozen. One of that size should.
func (w *wal) switchDue(size int64) bool {
	return w.next != nil || w.retiring() && !w.logsPileUp() || w.size.Load() >= size
}

// logsPileUp reports whether several closed logs wait for the next flush. A log that must be replaced is then closed only after
// that. On a full disk, each start would otherwise spend a file of the reserve on a purge that cannot go on.
func (w *wal) logsPileUp() bool {
	w.turn.lock()
	defer w.turn.unlock()
	snap := w.current.Load()
	return len(w.ends) > 1 && snap.flushed < w.ends[0] && w.ends[0] <= snap.seq
}

// createLog makes the next log, unless it is there. No entry may go into it before the catalogue lists it.
func (w *wal) createLog() error {
	if w.next != nil {
		return nil
	}
	file := w.folder.nextNumber()
	name := fileName(file, logSuffix)
	log, err := commitlog.Create(w.folder.fs, name)
	if err == nil {
		if err = w.folder.fs.SyncDir("."); err != nil {
			err = errors.Join(err, log.Close())
		}
	}
	if err != nil {
		w.folder.discard(name)
		return err
	}
	w.keepSpare(log, name)
	w.turn.lock()
	defer w.turn.unlock()
	w.next, w.logs = log, append(w.logs, file)
	return nil
}

// keepSpare gives a log a spare if the disk takes one. Otherwise the scrub tries again.
func (w *wal) keepSpare(log *commitlog.Writer, name string) {
	if file, err := w.folder.fs.Create(spareOf(name)); err == nil {
		log.KeepSpare(file)
		_ = w.folder.fs.SyncDir(".") // nothing depends on a spare
	}
}

// hasSpareLocked reports whether the log in use has one.
func (w *wal) hasSpareLocked() bool { return w.log.HasSpare() }

// fillNext is for a salvage, which begins the next log with a frame of its own.
func (w *wal) fillNext(frame []byte) error { return w.next.Append(frame) }

// switchLocked goes on in the next log, if there is one. It then needs logging as well as the turn.
func (w *wal) switchLocked() error {
	if w.next == nil {
		return nil
	}
	// A refused frame must not outlive the log: the next one has its number, and is empty.
	if w.begun() {
		if err := w.discardFailed(); err != nil {
			return err
		}
	}
	w.useLog(w.next)
	w.next = nil
	return nil
}

// useLog ends the log in use, if any, and sends later batches to the next of logs.
func (w *wal) useLog(log *commitlog.Writer) {
	if w.log != nil {
		_ = w.log.Close() // all of it is synced
		w.ends = append(w.ends, w.logged)
	}
	w.log = log
	w.size.Store(log.Size())
}

// retireLogsLocked has Maintain replace every log that there is now.
func (w *wal) retireLogsLocked() {
	w.retireUpTo.Store(slices.Max(w.logs))
	w.retireFrom.Store(0)
	w.wake()
}

// retiring reports whether some log has yet to be replaced for retireLogsLocked.
func (w *wal) retiring() bool { return w.retireUpTo.Load() != 0 }

// retireDue reports whether a log that must be replaced calls for a flush.
func (w *wal) retireDue() bool { return w.retiring() && w.current.seq() >= w.retireFrom.Load() }

// settleLocked lets go of the entries and the logs that nobody needs any more.
func (w *wal) settleLocked() {
	t := w.tail
	t.mu.Lock()
	t.trim()
	t.mu.Unlock()
	logs := len(w.logs)
	if w.dropLogsLocked(); len(w.logs) < logs {
		w.wake()
	}
}

// dropLogsLocked retires the logs that are not needed any more, and notes when a flush would help to retire others that must go.
func (w *wal) dropLogsLocked() {
	flushed := w.current.Load().flushed
	for len(w.ends) > 0 && w.ends[0] <= min(flushed, w.tail.mark.Floor) {
		w.folder.retireLocked(fileName(w.logs[0], logSuffix))
		w.logs, w.ends = w.logs[1:], w.ends[1:]
	}
	switch at := slices.Index(w.logs, w.retireUpTo.Load()); {
	case at < 0:
		w.retireUpTo.Store(0)
	case at >= len(w.ends):
		w.retireFrom.Store(0)
	case w.ends[at] > flushed:
		w.retireFrom.Store(w.ends[at])
	default:
		w.retireFrom.Store(math.MaxUint64) // it waits for the floor
	}
}
