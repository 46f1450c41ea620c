package store

import (
	"slices"
	"sync"
	"sync/atomic"
)

// saver writes the catalogue, from the current snapshot and the wal's list of logs. It also keeps the files that only the
// catalogue names (lists of deletions, the table of the shelves), and the spares of those and of the segments.
type saver struct {
	limits  *limits
	folder  *folder
	turn    turn
	current *current
	tail    *tail
	wal     *wal
	wake    func()
	closed  func() bool

	// saving is held during a save. Whoever else holds it knows that the catalogue stays, and each file that it needs.
	saving   sync.Mutex
	shelved  savedTable  // changes only with saving and the turn
	released atomic.Bool // the catalogue on disk is of releasedFormat
}

// save publishes a catalogue of the current snapshot, and removes the files that
// only older ones needed. If it fails, either catalogue may be the one on disk.
func (sv *saver) save() error {
	sv.saving.Lock()
	defer sv.saving.Unlock()
	if err := sv.spill(); err != nil {
		return err
	}

	sv.turn.lock()
	c, garbage, shelved := sv.catalogueLocked(), sv.folder.takeGarbageLocked(), sv.current.Load().shelved
	sv.turn.unlock()

	replaced, err := sv.saveShelved(c, shelved)
	if garbage = append(garbage, replaced...); err == nil {
		err = c.save(sv.folder.fs)
	}
	if err == nil {
		err = c.saveAs(sv.folder.fs, spareOf(catalogueName))
	}
	if err != nil {
		sv.turn.lock()
		sv.folder.retireLocked(garbage...)
		sv.turn.unlock()
		return err
	}
	sv.released.Store(false)
	sv.folder.discard(garbage...)
	return nil
}

func (sv *saver) catalogueLocked() *catalogue {
	snap := sv.current.Load()
	c := &catalogue{flushed: snap.flushed, seq: snap.seq, removed: snap.removed, logs: sv.wal.numbersLocked(), runs: snap.runs, past: snap.past, mark: sv.tail.durable, shelved: sv.shelved}
	c.clock, c.hidings, c.senders = snap.clock, snap.hidings, snap.senders
	c.shelvesExpose, c.tokens = snap.shelvesExpose, snap.tokens
	c.mark.Floor, c.mark.Shown = sv.tail.mark.Floor, 0
	for i, o := range snap.origins {
		if seg := o.segment; snap.listed(i) {
			c.segments = append(c.segments, listedSegment{file: seg.file, size: uint64(seg.Size()), newest: o.newest, spilled: seg.spilled, recent: seg.recent, exposing: o.exposing > 0})
		}
	}
	return c
}

// listed reports whether a part belongs in the catalogue. Until a flush covers
// it, a bulk batch's segment is named by the log alone, and must stay as it is.
func (snap *Snapshot) listed(part int) bool {
	o := snap.origins[part]
	return o.segment != nil && o.newest <= snap.flushed
}

// spill moves the longest lists of deletions into files of their own, so that the catalogue
// stays small however many records were ever deleted, and from however many segments.
func (sv *saver) spill() error {
	for {
		sv.turn.lock()
		snap := sv.current.Load()
		at := sv.nextSpillLocked(snap)
		if at < 0 {
			sv.turn.unlock()
			return nil
		}
		seg := snap.origins[at].segment
		covered := len(seg.recent)
		sv.turn.unlock()

		file := sv.folder.nextNumber()
		name := fileName(file, deletedSuffix)
		if err := saveDeleted(sv.folder.fs, file, snap.parts[at].Deleted); err != nil {
			sv.folder.discard(name)
			return err
		}

		sv.turn.lock()
		if sv.current.Load().partOf(seg.Segment) < 0 { // merged away meanwhile
			sv.folder.retireLocked(name)
		} else {
			sv.folder.retireLocked(seg.spillFiles()...)
			seg.spilled, seg.recent, seg.respill = file, slices.Clone(seg.recent[covered:]), false
		}
		sv.turn.unlock()
	}
}

// nextSpillLocked returns the part whose deletions should leave the catalogue, or -1.
func (sv *saver) nextSpillLocked(snap *Snapshot) int {
	const mostLists = 8 // of the greatest length, or their equal in shorter ones
	at, longest, all := -1, 0, 0
	for i, seg := range snap.lineup.segments {
		if seg.respill {
			return i
		}
		if all += len(seg.recent); len(seg.recent) > longest {
			at, longest = i, len(seg.recent)
		}
	}
	if longest < sv.limits.spill && all < mostLists*sv.limits.spill {
		return -1
	}
	return at
}

func (seg *segment) spillFiles() []string {
	if seg.spilled == 0 {
		return nil
	}
	return []string{fileName(seg.spilled, deletedSuffix)}
}
