package store

import (
	"errors"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
)

// What a node ships to its mirror, until their archive has changed over to the register.

// Shipped says that the mirror needs no entry up to seq again, and whether writes wait for the mirror.
func (s *Store) Shipped(seq uint64, awaited bool) {
	t := s.tail
	t.mu.Lock()
	t.shipped, t.loose = seq, !awaited
	t.trim()
	t.mu.Unlock()
	if !s.closed.Load() && s.current.Load().frozen() >= 0 {
		s.wake()
	}
}

// Unshipped returns the entry that those kept for the mirror follow, and their size in bytes.
func (s *Store) Unshipped() (after uint64, bytes int64) {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return max(s.tail.after(), s.tail.fileless), s.tail.bytes
}

// UnshippedOnDisk returns the most that those entries take on a mirror's disk.
func (s *Store) UnshippedOnDisk() int64 {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return onDisk(s.tail.bytes, len(s.tail.shown))
}

// onDisk allows for the heads of the log's sectors, and for the last sector of each commit.
func onDisk(bytes int64, commits int) int64 { return bytes + bytes/32 + int64(commits)*vfs.SectorSize }

// OnDisk returns what a commit of that many bytes takes on a mirror's disk.
func OnDisk(bytes int64) int64 { return onDisk(bytes, 1) }

// ErrNoHold refuses records, before they are logged, that the mirror might have no room for.
var ErrNoHold = errors.New("the archive's mirror has not set room aside for these records")

// AskBeforeRecords has a commit with records fail with ErrNoHold unless holdsRoom accepts the bytes that it would take
// on a mirror's disk. It must be called before any write.
func (s *Store) AskBeforeRecords(holdsRoom func(bytes int64) bool) { s.tail.holdsRoom = holdsRoom }

func (t *tail) fitsMirrorLocked(bytes int64) error {
	if ask := t.holdsRoom; ask != nil && !ask(OnDisk(bytes)) {
		return ErrNoHold
	}
	return nil
}

// awaitsMirror reports whether the frozen buffer has batches that must stay in the log for now.
func (s *Store) awaitsMirror() bool {
	snap := s.current.Load()
	at := snap.frozen()
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return s.cfg.Mirrored && at >= 0 && !s.tail.loose && snap.origins[at].until > s.tail.after()
}

// AppendCommits appends for Follow the entries after a sequence, and returns the last of them. It stops once it has
// reached until, which must be shown, or added about limit bytes.
//
//	commit: | length | frame of the log | length | the segment of a staged write |
func (s *Store) AppendCommits(dst []byte, after, until uint64, limit int64) (_ []byte, last uint64, err error) {
	var taken []kept
	err = s.tail.each(after, func(k kept) bool {
		if k.Seq > until {
			return false
		}
		if k.seg != nil {
			k.seg.retain()
		}
		taken, limit = append(taken, k), limit-k.size()
		return limit > 0
	})
	var frame []byte
	for _, k := range taken {
		frame = appendEntry(frame[:0], &k.logged)
		if dst = wire.AppendBytes(dst, frame); k.seg == nil {
			dst = wire.AppendBytes(dst, "")
			continue
		}
		err = errors.Join(err, k.seg.read(func(content []byte) { dst = wire.AppendBytes(dst, content) }))
		k.seg.release()
	}
	return dst, after + uint64(len(taken)), err
}
