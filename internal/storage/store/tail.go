package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"tidewater/internal/storage/entry"
)

// tail is the end of the log, in memory: the shown entries that the other machine or a witness may still need, and the
// pending ones. Its lock nests inside the turn.
type tail struct {
	limits   *limits
	mirrored bool // as in Config

	mu sync.Mutex
	// These change only with the turn as well, so either lock lets them be read.
	pending       []*decoded // they follow mark.Shown; no element is ever overwritten
	mark, durable entry.Mark
	synced        uint64      // the last entry that is durable
	syncing       uint64      // the last that will be, once the frame that is being written is
	waiting       atomic.Bool // some entry is pending

	shown    []kept // they end at mark.Shown, and reach back to the floor at least
	bytes    int64  // of shown
	fileless uint64 // the last staged write that is kept without its segment
	shipped  uint64 // the mirror needs no entry up to here
	// loose lets the oldest entries below the floor go when there are too many. Otherwise none goes until
	// it is shipped, and none is flushed, so that a restart finds them in the log.
	loose bool
	// holdsRoom is nil, or as AskBeforeRecords took it.
	holdsRoom func(bytes int64) bool
}

// kept is a shown entry.
type kept struct {
	logged
	seg *segment // of a staged write, retained; nil if it was flushed before the store was opened
}

func (k kept) size() int64 {
	if k.seg == nil {
		return int64(len(k.Body) + entryOverhead)
	}
	return int64(len(k.Body)) + k.seg.Size()
}

// last returns the sequence of the last entry. It needs the tail's lock or the turn.
func (t *tail) last() uint64 { return t.mark.Shown + uint64(len(t.pending)) }

// after returns the sequence that the first of shown follows.
func (t *tail) after() uint64 { return t.mark.Shown - uint64(len(t.shown)) }

// noteShown says that a snapshot shows the first n pending entries.
func (t *tail) noteShown(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.pending[:n] {
		t.keep(kept{e.logged, e.seg})
	}
	if t.pending = t.pending[n:]; len(t.pending) <= n {
		t.pending = append([]*decoded(nil), t.pending...) // which lets the records of the others go
	}
	t.waiting.Store(len(t.pending) > 0)
}

func (t *tail) keep(k kept) {
	if k.seg != nil {
		k.seg.retain()
	}
	t.shown, t.bytes, t.mark.Shown = append(t.shown, k), t.bytes+k.size(), k.Seq
	if k.Epoch == 0 {
		t.mark.Floor = max(t.mark.Floor, k.Seq)
	}
}

// trim lets go of the shown entries that nobody needs any more. It needs the tail's lock.
func (t *tail) trim() {
	for len(t.shown) > 0 && t.shown[0].Seq <= t.mark.Floor &&
		(!t.mirrored || t.shown[0].Seq <= t.shipped || t.loose && t.bytes > t.limits.tail && len(t.shown) > 1) {
		t.dropOldest()
	}
}

func (t *tail) dropOldest() {
	k := t.shown[0]
	t.shown[0], t.bytes = kept{}, t.bytes-k.size()
	if len(t.shown) == 1 {
		t.shown = t.shown[:0] // so that a store with no mirror uses one place again and again
	} else {
		t.shown = t.shown[1:]
	}
	if k.seg != nil {
		k.seg.release()
	}
}

// close releases the segments of the shown entries, and forgets the pending ones.
func (t *tail) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.pending = nil; len(t.shown) > 0; {
		t.dropOldest()
	}
}

// ErrBehind means that a store no longer has the entries that the other machine lacks.
var ErrBehind = errors.New("the mirror is further behind than the log reaches")

// each yields the entries after a sequence, pending ones too, until yield returns false. It holds the tail's lock meanwhile.
func (t *tail) each(after uint64, yield func(kept) bool) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if after < t.after() {
		return ErrBehind
	}
	for seq := after + 1; seq <= t.last(); seq++ {
		var k kept
		if seq <= t.mark.Shown {
			k = t.shown[seq-t.after()-1]
		} else {
			e := t.pending[seq-t.mark.Shown-1]
			k = kept{e.logged, e.seg}
		}
		if !yield(k) {
			break
		}
	}
	return nil
}

// Entries returns those after a sequence, pending ones too. The store has all above the floor, and otherwise may return ErrBehind.
func (s *Store) Entries(after uint64) (entries []entry.Entry, err error) {
	err = s.tail.each(after, func(k kept) bool {
		if k.Epoch == 0 {
			k.Process = 0 // as in RunOf
		}
		entries = append(entries, k.Entry)
		return true
	})
	return entries, err
}

// DeletedBy returns the ids that an entry deletes.
func DeletedBy(e entry.Entry) (ids []string, err error) {
	if e.Kind == kindWrite {
		_, err = scanWrite(e.Body, func(data []byte, deletes bool, _ holder) error {
			if deletes {
				ids = append(ids, string(data))
			}
			return nil
		})
	}
	return ids, err
}
