package store

import (
	"cmp"
	"slices"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/record"
)

// applyBulk writes a large batch straight into a segment, and logs only its name.
// Nearly all the work needs no lock, so batches side by side use a core each.
func (s *Store) applyBulk(ops []Op) (uint64, error) {
	s.bulking.RLock()
	defer s.bulking.RUnlock()
	ops = lastOfEachID(ops)
	records := make([]*record.Record, len(ops))
	for i, op := range ops {
		records[i] = op.Record
	}
	snap := s.Snapshot()
	seg, err := s.writeRecords(snap, records)
	snap.Release()
	if err != nil {
		return 0, err
	}
	defer seg.release()

	s.awaitQueued()
	rivals := sightingOf(ops)
	err = s.look(rivals, ops)

	s.lock()
	defer s.unlock()
	if err == nil {
		err = s.skipFailedLocked(freeRoom)
	}
	if err == nil {
		err = rivals.moveTo(s.current.Load())
	}
	if err == nil {
		err = rivals.checkAll(ops)
	}
	c := commit{s.Seq() + 1, appendEntry(nil, s.Seq()+1, seg, nil), seg}
	if err == nil {
		err = s.fitsMirrorLocked(c)
	}
	if err == nil {
		err = s.appendLocked(c, freeRoom)
	}
	if err != nil {
		if Refused(err) {
			err = cmp.Or(s.outnumberFailedLocked(), err)
		}
		s.discardUnloggedLocked(seg)
		return 0, err
	}
	s.attachLocked(seg, rivals.byPart())
	return s.Seq(), nil
}

// discardUnloggedLocked removes the segment of a bulk batch that failed. If the log may still name it, it stays until
// the next Open or purge.
func (s *Store) discardUnloggedLocked(seg *segment) {
	if s.log.DiscardFailed() == nil {
		s.discard(fileName(seg.file, segmentSuffix))
	}
}

// attachLocked publishes seg as the next batch.
func (s *Store) attachLocked(seg *segment, replaced map[int][]uint32) {
	s.loading.Store(true)
	next := s.draft()
	next.seq++
	next.remove(replaced)
	next.addSegment(seg, next.seq)
	s.publish(next)
}

// lastOfEachID returns ops itself if no id repeats, which sorted hashes show in far less memory than a map.
func lastOfEachID(ops []Op) []Op {
	hashes := make([]uint64, len(ops))
	for i, op := range ops {
		hashes[i] = idset.Hash(op.Record.ID)
	}
	if len(slices.Compact(idset.Of(hashes))) == len(ops) {
		return ops
	}
	last := make([]Op, 0, len(ops))
	at := make(map[string]int, len(ops))
	for _, op := range ops {
		if i, seen := at[op.Record.ID]; seen {
			last[i] = op
			continue
		}
		at[op.Record.ID] = len(last)
		last = append(last, op)
	}
	return last
}
