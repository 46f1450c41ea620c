package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/wire"
)

// tail is the commits that a store keeps in memory until its mirror has them. Its lock nests inside the turn.
type tail struct {
	mu      sync.Mutex
	after   uint64 // the batch that the first commit follows
	commits []commit
	bytes   int64
	// loose lets the oldest commits go when there are too many. Otherwise
	// none goes and none is flushed, so that a restart finds them in the log.
	loose bool
	// holdsRoom is nil, or as AskBeforeRecords took it.
	holdsRoom func(bytes int64) bool
}

// commit is one frame of the log.
type commit struct {
	last  uint64
	frame []byte
	seg   *segment // of a bulk batch, retained
}

func (c commit) size() int64 {
	if c.seg == nil {
		return int64(len(c.frame))
	}
	return c.seg.Size()
}

// keep adds a durable commit to the tail, before any snapshot shows it.
func (s *Store) keep(c commit) {
	if !s.cfg.Mirrored {
		return
	}
	t := &s.tail
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.seg != nil {
		c.seg.retain()
	}
	t.commits, t.bytes = append(t.commits, c), t.bytes+c.size()
	for t.loose && t.bytes > s.limits.tail && len(t.commits) > 1 {
		t.dropLocked()
	}
}

func (t *tail) dropLocked() {
	c := t.commits[0]
	if c.seg != nil {
		defer c.seg.release()
	}
	t.commits[0] = commit{}
	t.after, t.commits, t.bytes = c.last, t.commits[1:], t.bytes-c.size()
}

// Shipped says that the mirror needs no batch up to seq again, and whether writes wait for the mirror.
func (s *Store) Shipped(seq uint64, awaited bool) {
	t := &s.tail
	t.mu.Lock()
	for t.loose = !awaited; len(t.commits) > 0 && t.commits[0].last <= seq; {
		t.dropLocked()
	}
	t.mu.Unlock()
	if !s.closed.Load() && s.current.Load().frozen() >= 0 {
		s.wake()
	}
}

// Unshipped returns the batch that the tail follows, and its size in bytes.
func (s *Store) Unshipped() (after uint64, bytes int64) {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return s.tail.after, s.tail.bytes
}

// UnshippedOnDisk returns the most that the tail takes on a mirror's disk.
func (s *Store) UnshippedOnDisk() int64 {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	return onDisk(s.tail.bytes, len(s.tail.commits))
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

func (s *Store) fitsMirrorLocked(c commit) error {
	if ask := s.tail.holdsRoom; ask != nil && !ask(OnDisk(c.size())) {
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
	return s.cfg.Mirrored && at >= 0 && !s.tail.loose && snap.origins[at].until > s.tail.after
}

// ErrBehind means that a store no longer has the commits that its mirror lacks.
var ErrBehind = errors.New("the mirror is further behind than the log reaches")

// AppendCommits appends for Follow the commits after batch after, and returns their last batch.
// It stops once it has reached batch until, or added about limit bytes.
//
//	commit: | length | frame of the log | length | the file of a bulk batch |
func (s *Store) AppendCommits(dst []byte, after, until uint64, limit int64) (_ []byte, last uint64, err error) {
	commits, ok := s.tail.take(after, until, limit)
	if !ok {
		return dst, after, ErrBehind
	}
	last = after
	for _, c := range commits {
		dst, last = wire.AppendBytes(dst, c.frame), c.last
		if c.seg == nil {
			dst = wire.AppendBytes(dst, "")
			continue
		}
		if !vfs.Touch(func() { dst = wire.AppendBytes(dst, c.seg.mapping.Bytes()) }) {
			err = fmt.Errorf("%s cannot be read: %w", fileName(c.seg.file, segmentSuffix), vfs.ErrCorrupt)
		}
		c.seg.release()
	}
	return dst, last, err
}

// take returns commits whose segments the caller releases.
func (t *tail) take(after, until uint64, limit int64) (taken []commit, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if after < t.after {
		return nil, false
	}
	first, _ := slices.BinarySearchFunc(t.commits, after, func(c commit, after uint64) int {
		if c.last <= after {
			return -1
		}
		return 1
	})
	for _, c := range t.commits[first:] {
		if after >= until || limit <= 0 {
			break
		}
		if c.seg != nil {
			c.seg.retain()
		}
		taken, after, limit = append(taken, c), c.last, limit-c.size()
	}
	return taken, true
}
