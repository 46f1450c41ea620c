package link

import (
	"sync"
	"time"

	"tidewater/internal/transport/wire"
)

const (
	// burstSize is about the most that is encrypted for one write. An urgent
	// message waits behind no more than this and UnsentLimit.
	burstSize = 32 << 10
	// sendsPerRoundTripReading spreads the cost of asking the kernel.
	sendsPerRoundTripReading = 4
)

// burst is scratch space for the frames of one write.
type burst struct {
	frames [][]byte
	bytes  []byte // the frames end to end
}

var bursts = sync.Pool{New: func() any { return &burst{bytes: make([]byte, 0, burstSize+1+maxPayload)} }}

func newBurst() *burst {
	b := bursts.Get().(*burst)
	b.frames, b.bytes = b.frames[:0], b.bytes[:0]
	return b
}

// size is what the frames take once they are encrypted.
func (b *burst) size() int  { return len(b.bytes) + len(b.frames)*RecordOverhead }
func (b *burst) full() bool { return b.size() >= burstSize }

// fill takes frames from a message until it is full, and reports whether the message has more.
// The message is then no longer a request, since one that has begun must be finished.
func (b *burst) fill(out *message, sent *traffic) (more bool) {
	before, whole := b.size(), 0
	out.role, out.within = oneWay, 0
	for more = true; more && !b.full(); more = len(out.body) > 0 {
		start := len(b.bytes)
		b.bytes, out.body = appendFrame(b.bytes, out.kind, out.body)
		b.frames = append(b.frames, b.bytes[start:])
	}
	if !more {
		whole = 1
	}
	sent.add(out.use, whole, b.size()-before)
	return more
}

// message is one on its way out.
type message struct {
	kind wire.Kind
	use  use
	role role
	// name is a request's ID, or the Exchange of a reply's return address.
	name   uint64
	within time.Duration // as in wire.Request
	body   []byte        // in a backlog, what is left of it
}

type role uint8

const (
	oneWay role = iota
	isRequest
	isReply
)

// Send writes body to the socket if that would not block, and otherwise queues
// a copy. It reports false if the message was dropped: the queue is full, to is
// not another member, or its link is down and a dial has only just failed.
// After true, a message is either delivered or followed by LinkDown.
func (m *Core) Send(to wire.MachineID, purpose wire.Purpose, body []byte) bool {
	return m.send(to, message{kind: purpose.Kind(), use: use(purpose), body: body})
}

// Request is like Send, but may use datagrams. A request that is abandoned or past its deadline may be dropped with no LinkDown.
func (m *Core) Request(r wire.Request, body []byte) bool {
	return m.send(r.To, message{kind: r.Purpose.Kind(), use: use(r.Purpose), role: isRequest, name: r.ID, within: r.Within, body: body})
}

// Reply is like Send, but uses datagrams if its request did.
func (m *Core) Reply(to wire.ReturnAddress, purpose wire.Purpose, body []byte) bool {
	for letter := range to.Split(body) {
		if !m.send(to.Machine, message{kind: purpose.ReplyKind(), use: replyUse(purpose), role: isReply, name: to.Exchange, body: letter}) {
			return false
		}
	}
	return true
}

// Abandon drops a request that is still waiting for its first frame. One that has left as a datagram is chased like
// any other: the peer's window must hear of every number, and a member of 0.3.0 may put another reply under it.
func (m *Core) Abandon(r wire.Request) {
	if l := m.linkTo(r.To); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.backlog != nil {
			l.freeLocked(l.backlog.abandon(r))
		}
	}
}

func (m *Core) send(to wire.MachineID, out message) bool {
	if l := m.linkTo(to); l == nil || len(out.body) > wire.MaxBody || !l.send(out) {
		m.dropped.Add(1)
		return false
	}
	return true
}

func (l *link) send(out message) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired || !l.backlog.hasRoom(out.kind, len(out.body), l.core.queued.Load()) {
		return false
	}
	if c := l.conn; c != nil {
		return c.exchangeLocked(out) || l.conn == c && c.streamLocked(out)
	}
	if l.dial == nil && l.outage != nil && l.core.now() < l.outage.quietUntil {
		return false
	}
	l.queueLocked(out)
	l.dialLocked(firm)
	return true
}

func (l *link) queueLocked(out message) {
	if l.backlog == nil {
		l.backlog = new(backlog)
	}
	l.core.queued.Add(int64(l.backlog.push(l.core.now(), out)))
}

// freeLocked accounts for bytes that have left the backlog.
func (l *link) freeLocked(cost int) {
	l.core.queued.Add(-int64(cost))
	if l.backlog.size() == 0 {
		l.backlog = nil
	}
}

// streamLocked sends a message over the connection, and reports false if that broke it.
// The common case is one write, on the caller's goroutine. Refill takes whatever that leaves.
func (c *Conn) streamLocked(out message) bool {
	l := c.link
	if c.busy {
		l.queueLocked(out)
		return true
	}
	b := newBurst()
	defer bursts.Put(b)
	more := b.fill(&out, &l.core.sent)
	if !c.writeLocked(b.frames, more) {
		return false
	}
	if more {
		l.queueLocked(out)
	}
	if c.sends++; c.sends%sendsPerRoundTripReading == 0 && (c.exchanges == nil || !c.exchanges.proven) {
		l.rtt.Store(int64(c.stream.RoundTrip()))
	}
	return true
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
	b := newBurst()
	defer bursts.Put(b)
	var records [][]byte
	switch {
	case err != nil || c.cause != nil:
	case c.handshake != nil:
		records = c.refillHandshakeLocked()
	default:
		records = c.link.nextBurstLocked(b)
	}
	if len(records) > 0 {
		err = take(records)
	}
	if err != nil {
		c.breakLocked(err)
	}
	c.busy = err == nil && len(records) > 0
	return c.busy
}

// nextBurstLocked moves frames from the backlog to b, and returns them.
func (l *link) nextBurstLocked(b *burst) [][]byte {
	for now := l.core.now(); l.backlog != nil && !b.full(); {
		first := l.backlog.first()
		if first.late(now) || !b.fill(&first.message, &l.core.sent) {
			l.freeLocked(l.backlog.remove(laneOf(first.kind), 0))
		}
	}
	return b.frames
}
