package store

import (
	"fmt"
	"io"
	"slices"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/wire"
)

// Follow makes durable and visible what another store's AppendCommits gave, under the same sequence numbers.
// Batches that the store has are skipped. After an error it holds some of the first, and may be given the rest again.
// A store that follows takes no other writes, and one call at a time.
func (s *Store) Follow(commits []byte) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	defer s.wakeIfDue()
	f := follower{Store: s, seq: s.Seq()}
	for r := wire.NewReader(commits); r.Len() > 0; {
		frame, file := r.Bytes(), r.Bytes()
		if err := r.Err(); err != nil {
			return err
		}
		if err := readEntries(frame, func(e entry) error { return f.take(e, file) }); err != nil {
			return err
		}
	}
	return f.commit()
}

// follower gathers shipped batches, so that they share a sync. Any may draw on the reserve, since no delete can pass it.
type follower struct {
	*Store
	seq     uint64 // of the last batch taken
	batches [][]Op
	frame   []byte
}

func (f *follower) take(e entry, file []byte) error {
	switch {
	case e.seq <= f.seq:
		return nil
	case e.seq != f.seq+1:
		return fmt.Errorf("batch %d was shipped after batch %d", e.seq, f.seq)
	}
	if f.seq = e.seq; e.segment != 0 {
		return f.attach(file)
	}
	ops, err := e.ops()
	if err != nil {
		return err
	}
	if f.batches, f.frame = append(f.batches, ops), appendEntry(f.frame, e.seq, nil, ops); len(f.frame) < f.limits.buffer {
		return nil
	}
	return f.commit()
}

func (f *follower) commit() error {
	if len(f.batches) == 0 {
		return nil
	}
	if !f.full.Load() || !deletesOnly(slices.Concat(f.batches...)) {
		if err := f.makeRoomToFollow(); err != nil {
			return err
		}
	}
	f.lock()
	defer f.unlock()
	plan := newPlan(f.current.Load())
	plan.lenient = true
	for _, ops := range f.batches {
		if err := plan.add(ops, sightingOf(ops)); err != nil {
			return err
		}
	}
	if err := f.appendLocked(commit{last: plan.seq, frame: f.frame}, reserveToo); err != nil {
		return err
	}
	f.carryOutLocked(plan)
	f.batches, f.frame = nil, nil
	return nil
}

// makeRoomToFollow lets a batch pass a flush or a merge that does not fit. The node stops sending records to a full disk.
func (f *follower) makeRoomToFollow() error {
	err := f.thinOut()
	if err == nil {
		err = f.makeRoom()
	}
	if vfs.NoRoom(err) {
		return nil
	}
	return err
}

// attach stores a bulk batch's file as it is.
func (f *follower) attach(file []byte) error {
	err := f.commit()
	if err == nil {
		err = f.makeRoomToFollow()
	}
	if err != nil {
		return err
	}
	snap := f.Snapshot()
	seg, err := f.writeSegment(basis{era: snap.era, shipped: true}, func(w io.Writer, _ *index.Segment) error {
		_, err := w.Write(file)
		return err
	})
	snap.Release()
	if err != nil {
		return err
	}
	defer seg.release()
	var rivals *sighting
	if err = seg.verify(); err == nil {
		rivals, err = f.rivalsOf(seg)
	}
	f.lock()
	defer f.unlock()
	if err == nil {
		err = rivals.moveTo(f.current.Load())
	}
	if err == nil {
		err = f.appendLocked(commit{f.seq, appendEntry(nil, f.seq, seg, nil), seg}, reserveToo)
	}
	if err != nil {
		f.discardUnloggedLocked(seg)
		return err
	}
	f.attachLocked(seg, rivals.byPart())
	return nil
}
