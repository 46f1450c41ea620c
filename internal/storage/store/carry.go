package store

import (
	"slices"

	"tidewater/internal/storage/entry"
)

// The floor stays below the setups that follow the last write, for as long as no other write comes. They would keep
// their log, with its deleted records or its damage. So they are written again, at the start of a new log.

// onlySetupsAboveFloor reports whether each entry above the floor, if there is any, is a shown setup. It needs either lock.
func (t *tail) onlySetupsAboveFloor() bool {
	return len(t.pending) == 0 && !slices.ContainsFunc(t.shown, func(k kept) bool { return k.Seq > t.mark.Floor && k.Kind != entry.Setup })
}

// carrySetups lets go of the logs that must be replaced, if only setups keep them.
func (w *wal) carrySetups() error {
	if !w.retiring() {
		return nil
	}
	w.logging.Lock()
	defer w.logging.Unlock()
	frame, floor := w.setupsToCarry()
	if frame == nil {
		return nil
	}
	if err := w.appendFrame(frame, reserveToo); err != nil {
		return err
	}
	w.turn.lock()
	defer w.turn.unlock()
	for i := range w.ends {
		w.ends[i] = floor
	}
	w.dropLogsLocked()
	return nil
}

// setupsToCarry returns a frame of the entries above the floor, or nil unless that would free all closed logs at once.
func (w *wal) setupsToCarry() (frame []byte, floor uint64) {
	w.turn.lock()
	defer w.turn.unlock()
	t, closed := w.tail, len(w.ends)
	switch floor = t.mark.Floor; {
	case !slices.Contains(w.logs[:closed], w.retireUpTo.Load()), w.current.Load().flushed < floor, len(w.frame) > 0, !t.onlySetupsAboveFloor():
	case w.ends[closed-1] < t.mark.Shown: // a replay would meet that later setup first
		w.retireLogsLocked()
	default:
		for _, k := range t.shown {
			if k.Seq > floor {
				frame = appendEntry(frame, &k.logged)
			}
		}
	}
	return frame, floor
}
