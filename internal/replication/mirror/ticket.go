package mirror

import (
	"errors"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/storage/store"
)

// maxBacklog is the bytes that may wait to be shipped. Only writes that their clients have given up can add up to it.
const maxBacklog = 1 << 30

// Ticket is one write's wait for the mirror.
type Ticket struct {
	deleted []string

	mu      sync.Mutex
	wake    func()
	receipt *Receipt
}

// Receipt ends a wait. Its times are zero if the write did not have to wait.
type Receipt struct {
	// Err is ErrAway with its cause, or nil once the mirror has the write, and its searches see it.
	Err error
	// Asked is no later than when the request that showed so was sent.
	Asked clock.Instant
	// Process names the process of the mirror that has the write.
	Process uint64
	// Held is when, on the monotonic clock, no search that the mirror answered can return a record that the write deleted.
	Held time.Duration
}

// Receipt returns nil while the write must wait. Wake is then called once it need not, and must not block.
func (t *Ticket) Receipt(wake func()) *Receipt {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wake = wake
	return t.receipt
}

func (t *Ticket) finish(r Receipt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.receipt = &r; t.wake != nil {
		t.wake()
	}
}

// roomFactor is how many times its size the mirror must have free for a write. Others may be under way, and each is
// logged and then flushed.
const roomFactor = 8

// Admit refuses a write that could not be acknowledged, before it reaches the store. Size is the bytes of its records.
// After store.ErrNoHold it may soon be tried again.
func (l *Leader) Admit(size int64) error {
	s := l.Status()
	if !s.Awaited {
		return nil
	}
	switch _, backlog := l.cfg.Store.Unshipped(); {
	case s.Problem != nil:
		return s.Problem
	case backlog > maxBacklog:
		return away(errors.New("it has fallen too far behind"))
	case size > 0 && backlog+roomFactor*size > l.room.Load():
		return ErrFull
	case size > 0 && !l.holdsRoom(store.OnDisk(size)): // which spares the store the work of finding out
		return store.ErrNoHold
	}
	return nil
}

// AdmitPaired is Admit for an entry of the register, beside a backlog of entries that the mirror may lack.
// A mirror that is away refuses nothing, since the witnesses hold the entries for it.
func (l *Leader) AdmitPaired(size, backlog int64) error {
	if size > 0 && l.Up() && backlog+roomFactor*size > l.room.Load() {
		return ErrFull
	}
	return nil
}

// Proposed counts an entry's bytes against the mirror's room, until that is next reported.
func (l *Leader) Proposed(size int64) { l.room.Add(-store.OnDisk(size)) }

// holdsRoom reports whether the mirror is sure to have room for a commit of that many bytes.
func (l *Leader) holdsRoom(bytes int64) bool {
	if !l.Status().Awaited || l.hold.covers(l.cfg.Store.UnshippedOnDisk(), bytes) {
		return true
	}
	l.cfg.Wake()
	return false
}

// Ship has the mirror store all that the node's store holds now. Deleted are the ids that the caller's write
// deletes, or found absent.
func (l *Leader) Ship(deleted []string) *Ticket {
	t := &Ticket{deleted: deleted}
	l.mu.Lock()
	switch s := l.status; {
	case !s.Awaited:
		t.receipt = &Receipt{}
	case s.Problem != nil:
		t.receipt = &Receipt{Err: s.Problem}
	default:
		l.waiting = append(l.waiting, t)
	}
	l.mu.Unlock()
	l.cfg.Wake()
	return t
}

func (l *Leader) takeWaiting() []*Ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := l.waiting
	l.waiting = nil
	return waiting
}
