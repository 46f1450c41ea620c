package core

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
)

// A node with no mirror stores a write before its witnesses hear of it, so its log serves as an outbox. A write whose client
// allows that is therefore stored even while they are out of reach, and ends as queued. It is then just like one that had a 503
// and did happen. Any later round covers it, and a write of EarlierDeletes acknowledges it.

// ErrQueued is within the outcome of a write that is on this machine's disk, and is not acknowledged. The Ack has its token.
var ErrQueued = errors.New("queued on this node's disk, and not yet saved")

// flushPoll is how often a node with queued writes looks whether its witnesses are back.
const flushPoll = time.Second

// MayQueue lets the write end with ErrQueued where it would be turned away for want of witnesses, or for a debt. It is called before the first step.
func (w *Write) MayQueue() { w.mayOwe, w.mayQueue = true, w.member != nil && w.member.queues() }

// queues reports whether the member's log may run ahead of all other machines.
func (m *Member) queues() bool { return m.Leader == nil && !m.paired() }

// cutOff reports whether a write would wait for its witnesses in vain.
func (m *Member) cutOff() bool { return m.Register.CutOff() || !m.Witness.Leased(m.cfg.Clock()) }

// endUnacknowledged ends a write that the store has taken or refused. A refusal is never queued, since it rests on a disk that nobody has confirmed.
func (w *Write) endUnacknowledged(cause error) {
	token := w.token
	switch {
	case !w.mayQueue && (!w.mayOwe || !errors.Is(cause, ErrOwed)):
		w.end(cause)
	case store.Refused(w.err):
		w.end(fmt.Errorf("%w. Nothing was queued, since by this node's own disk: %s", cause, w.err.Error()))
	default:
		if !w.quorum && len(w.ops) > 0 {
			w.member.backlog.add(token.Seq, len(w.ops), time.UnixMicro(w.at.cfg.Clock().Wall))
			w.at.cfg.Wake(Witnessing)
		}
		w.end(fmt.Errorf("%w: %s", ErrQueued, cause.Error()))
		w.token = token
	}
}

// backlog is the writes that this process has queued, and that no quorum of witnesses is known to have. It is safe for concurrent use.
type backlog struct {
	mu      sync.Mutex
	changes int // records written or deleted
	since   time.Time
	last    uint64 // the sequence of the last

	// Only the Witnessing task uses the rest. The ticket is for so many of the changes.
	ticket  *register.Ticket
	covered int
	// nextLook spaces its looks while the node is cut off, since each wakes this task.
	nextLook time.Duration
}

func (b *backlog) add(seq uint64, changes int, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changes == 0 {
		b.since = now
	}
	b.changes, b.last = b.changes+changes, max(b.last, seq)
}

func (b *backlog) read() (changes int, since time.Time, last uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changes == 0 {
		return 0, time.Time{}, 0
	}
	return b.changes, b.since, b.last
}

func (b *backlog) remove(changes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.changes -= changes
}

// flush has the witnesses store the queued writes as soon as they can, with no client's help. It returns when it is due again.
func (b *backlog) flush(m *Member) time.Duration {
	changes, _, last := b.read()
	if changes == 0 {
		return Idle
	}
	now := m.cfg.Clock()
	if now.Mono < b.nextLook {
		return b.nextLook - now.Mono
	}
	if m.cutOff() {
		if b.nextLook = now.Mono + flushPoll; b.ticket != nil {
			b.ticket.Abandon()
		}
		b.ticket = nil
		return flushPoll
	}
	var err error
	if b.ticket == nil {
		b.covered = changes
		b.ticket, err = m.Witness.Committed(now, last, func() { m.cfg.Wake(Witnessing) })
	}
	if b.ticket != nil {
		progress, wait, failed := b.ticket.Step()
		if progress != register.Done {
			return wait
		}
		b.ticket, err = nil, failed
	}
	if err == nil {
		b.remove(b.covered)
	} else {
		b.nextLook = now.Mono + flushPoll
	}
	return flushPoll
}
