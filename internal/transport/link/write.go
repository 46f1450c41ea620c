package link

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// burstSize is about the most that is encrypted for one write. An urgent
	// message waits behind no more than this and UnsentLimit.
	burstSize = 32 << 10
	// sendsPerRoundTripReading spreads the cost of asking the kernel.
	sendsPerRoundTripReading = 4
)

var errNoRoom = errors.New("too much waits for the peer")

// burst is scratch space for the frames of one write.
type burst struct {
	frames  [][]byte
	bytes   []byte // the frames end to end
	limit   int    // the size at which it is full
	counted int    // the bytes that were counted before they entered a circuit
}

var bursts = sync.Pool{New: func() any { return &burst{bytes: make([]byte, 0, burstSize+MaxFrame)} }}

func newBurst(allowance int) *burst {
	b := bursts.Get().(*burst)
	*b = burst{frames: b.frames[:0], bytes: b.bytes[:0], limit: min(allowance, burstSize)}
	return b
}

// size is what the frames take once they are encrypted.
func (b *burst) size() int  { return len(b.bytes) + len(b.frames)*RecordOverhead }
func (b *burst) full() bool { return b.size() >= b.limit }

// fill takes frames from a message until it is full, and reports whether the message has more.
// The message is then no longer a request, and has no deadline unless it is in the long lane: any other that has begun must be finished.
func (b *burst) fill(out *message, sent *traffic) (more bool) {
	before, frames, length, whole := b.size()-b.counted, len(b.frames), len(out.body), 0
	if out.role, out.begun = oneWay, true; out.longKind == 0 {
		out.within = 0
	}
	for more = true; more && !b.full(); more = len(out.body) > 0 {
		start := len(b.bytes)
		b.bytes, out.body = appendFrame(b.bytes, out.frameKind(), out.body)
		b.frames = append(b.frames, b.bytes[start:])
	}
	if !more {
		whole = 1
	}
	if out.counted {
		b.counted += length - len(out.body)
	}
	sent.add(out.use, whole, len(b.frames)-frames, b.size()-b.counted-before)
	return more
}

// abandon tells the peer to drop what it has of a message.
func (b *burst) abandon(out *message) {
	if out.begun {
		b.bytes = append(b.bytes, byte(out.longKind)|moreFlag)
		b.frames = append(b.frames, b.bytes[len(b.bytes)-1:])
	}
}

// streamLocked sends a message over the connection, and reports false if that broke it.
// The common case is one write, on the caller's goroutine. Refill takes whatever that leaves.
func (c *Conn) streamLocked(out message) bool {
	l := c.link
	if i := slices.Index(longKinds, out.kind); i >= 0 && len(out.body) > longFrom && c.peer.offers.Has(wire.OffersLongLane) {
		out.longKind = firstLongKind + wire.Kind(i)
	}
	now, allowance := l.core.now(), 0
	if !c.busy && l.backlog == nil {
		allowance = c.roomLocked(now)
	}
	if allowance <= 0 {
		l.queueLocked(out)
		c.awaitTurnLocked(now)
		return true
	}
	b := newBurst(allowance)
	defer bursts.Put(b)
	more := b.fill(&out, &l.core.sent)
	if l.spend(b, now); !c.writeLocked(b.frames, more) {
		return false
	}
	if more {
		l.queueLocked(out)
	}
	if c.sends++; c.sends%sendsPerRoundTripReading == 0 && c.circuit == nil && !l.proven.Load() {
		c.setTripLocked(c.stream.RoundTrip(), now)
	}
	return true
}

// roomLocked returns the bytes that may be written now, without a turn.
func (c *Conn) roomLocked(now time.Duration) int {
	if c.heldLocked(now) {
		return 0
	}
	return c.link.core.pacer.room(c.link, now)
}

// streamOwnLocked sends a message of the link's own, or else breaks the connection.
func (c *Conn) streamOwnLocked(out message) {
	switch l := c.link; {
	case c.cause != nil:
	case l.backlog.hasRoom(out.kind, len(out.body), l.core.queued.Load()):
		c.streamLocked(out)
	default:
		c.breakLocked(errNoRoom)
	}
}

func (l *link) spend(b *burst, now time.Duration) {
	if len(b.frames) > 0 {
		l.core.pacer.spend(l, now, b.size()-b.counted+divideUp(len(b.bytes)-b.counted, MaxFrame)*frameHeaders)
	}
}

// awaitTurnLocked gets the backlog a turn in the pacer, unless it has one as early, or Refill is to come, or the end of a jam.
func (c *Conn) awaitTurnLocked(now time.Duration) {
	if l := c.link; !c.busy && l.conn == c && l.backlog != nil && !c.heldLocked(now) {
		if due := now + l.core.pacer.deferral(&l.backlog.first().message) + 1; c.turn == 0 || due < c.turn {
			c.turn = due
			l.core.pacer.enqueue(now, turn{due: due, conn: c})
		}
	}
}

// takeTurnLocked writes some of the backlog, unless an earlier turn has replaced this one.
func (c *Conn) takeTurnLocked(due time.Duration, allowance int, now time.Duration) {
	if c.turn != due {
		return
	}
	if c.turn = 0; !c.busy && c.cause == nil && !c.heldLocked(now) {
		b := newBurst(allowance)
		defer bursts.Put(b)
		c.writeLocked(c.link.nextBurstLocked(b, now), false)
		c.awaitTurnLocked(now)
	}
}

// writeLocked reports false if the write broke the connection.
func (c *Conn) writeLocked(records [][]byte, more bool) bool {
	var err error
	if c.busy, err = c.stream.Write(records, more); err != nil {
		c.breakLocked(err)
	}
	return err == nil
}

// Refill reports that all that a busy stream was given has entered its socket, or else why it cannot. If more waits, Refill
// passes the next records to take, which is bound like Stream.Write, and returns true. The stream then calls it again.
func (c *Conn) Refill(err error, take func(records [][]byte) error) bool {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	now := c.link.core.now()
	b := newBurst(c.roomLocked(now))
	defer bursts.Put(b)
	var records [][]byte
	switch {
	case err != nil || c.cause != nil:
	case c.handshake != nil:
		records = c.refillHandshakeLocked()
	default:
		records = c.link.nextBurstLocked(b, now)
	}
	if len(records) > 0 {
		err = take(records)
	}
	if err != nil {
		c.breakLocked(err)
	}
	c.busy = err == nil && len(records) > 0
	c.awaitTurnLocked(now)
	return c.busy
}

// nextBurstLocked moves frames from the backlog to b, and returns them.
func (l *link) nextBurstLocked(b *burst, now time.Duration) [][]byte {
	for l.backlog != nil && !b.full() {
		first := l.backlog.first()
		if first.late(now) {
			b.abandon(&first.message)
		} else if b.fill(&first.message, &l.core.sent) {
			continue
		}
		l.freeLocked(l.backlog.remove(first.lane(), 0))
	}
	l.spend(b, now)
	return b.frames
}
