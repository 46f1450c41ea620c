package store

import (
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// Follow makes durable and visible what another store's AppendCommits gave, under the same sequence numbers.
// Entries that the store has are skipped. After an error it holds some of the first, and may be given the rest again.
// A store that follows takes no other writes, and one call at a time.
func (s *Store) Follow(commits []byte) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	defer s.wakeIfDue()
	if err := s.saver.migrate(); err != nil {
		return err
	}
	if err := s.alone(func() error { return nil }); err != nil {
		return err
	}
	f := follower{Store: s, seq: s.Seq()}
	for r := wire.NewReader(commits); r.Len() > 0; {
		frame, file := r.Bytes(), r.Bytes()
		if err := r.Err(); err != nil {
			return err
		}
		if err := readEntries(frame, func(e logged) error { return f.take(e, file) }); err != nil {
			return err
		}
	}
	return f.commit()
}

// follower gathers shipped entries, so that they share a sync. Any may draw on the reserve, since no delete can pass it.
type follower struct {
	*Store
	seq     uint64 // of the last entry taken
	entries []*decoded
	bytes   int
}

func (f *follower) take(l logged, file []byte) error {
	switch {
	case l.Seq <= f.seq:
		return nil
	case l.Seq != f.seq+1:
		return fmt.Errorf("entry %d was shipped after entry %d", l.Seq, f.seq)
	}
	e, err := decode(l)
	if err != nil {
		return err
	}
	if f.seq = e.Seq; e.Kind == kindStaged {
		return f.takeStaged(e, file)
	}
	if f.entries, f.bytes = append(f.entries, e), f.bytes+len(e.Body); f.bytes < f.limits.buffer {
		return nil
	}
	return f.commit()
}

func (e *decoded) adds() bool {
	return slices.ContainsFunc(e.changes, func(c change) bool { return c.record != nil })
}

func (f *follower) commit() error {
	entries := f.entries
	if f.entries, f.bytes = nil, 0; len(entries) == 0 {
		return nil
	}
	if !f.folder.full.Load() || slices.ContainsFunc(entries, (*decoded).adds) {
		if err := f.makeRoomToFollow(); err != nil {
			return err
		}
	}
	return f.alone(func() error { return f.followLocked(entries...) })
}

func (f *follower) followLocked(entries ...*decoded) error {
	for _, e := range entries {
		if err := e.ids.moveTo(f.current.Load()); err != nil {
			return err
		}
	}
	// A released node names no runs. Once upgraded it has one for all its entries, so this machine keeps to one too.
	if snap := f.current.Load(); entries[0].unsought && (snap.Position().Process == 0 || !snap.migratedAt(snap.seq)) {
		f.beginRunLocked(entries[0])
	}
	f.coverLocked(entries)
	f.replaceLocked(entries[0].Seq, entries...)
	last := entries[len(entries)-1]
	if last.Epoch != 0 { // of a register that has since been closed
		f.wal.addMarkLocked(entry.Mark{Floor: last.Seq, Shown: last.Seq})
	}
	err := f.commitLocked(reserveToo)
	f.tail.mu.Lock()
	f.tail.mark.Floor = max(f.tail.mark.Floor, f.Seq())
	f.tail.mu.Unlock()
	f.wal.settleLocked()
	return err
}

// MakeRoom flushes or merges if Maintain has fallen behind. A machine that follows calls it between its calls of Add, which never waits.
func (s *Store) MakeRoom() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	if s.folder.full.Load() {
		return nil
	}
	return s.makeRoomToFollow()
}

// makeRoomToFollow lets an entry pass a flush or a merge that does not fit. The node stops sending records to a full disk.
func (s *Store) makeRoomToFollow() error {
	err := s.thinOut()
	if err == nil {
		err = s.makeRoom()
	}
	if vfs.NoRoom(err) {
		return nil
	}
	return err
}

// takeStaged stores a staged write's file as it is.
func (f *follower) takeStaged(e *decoded, content []byte) error {
	err := f.commit()
	if err == nil {
		err = f.makeRoomToFollow()
	}
	var file *stagedFile
	if err == nil {
		file, err = f.stage.addCopy(content, true)
	}
	if err == nil {
		file, err = f.stage.unlessFailed(file, f.stage.attach(e, file.seg))
	}
	if err != nil {
		return err
	}
	e.file = file.seg.file
	err = f.alone(func() error { return f.followLocked(e) })
	f.endStaged(file)
	return err
}
