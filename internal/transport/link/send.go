package link

import (
	"sync"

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

func (b *burst) full() bool { return len(b.bytes)+len(b.frames)*RecordOverhead >= burstSize }

// add takes the burst's bytes with one frame appended.
func (b *burst) add(grown []byte) { b.frames, b.bytes = append(b.frames, grown[len(b.bytes):]), grown }

// Send writes body to the socket if that would not block, and otherwise queues
// a copy. It reports false if the message was dropped: the queue is full, to is
// not another member, or its link is down and a dial has only just failed.
// After true, a message is either delivered or followed by LinkDown.
func (m *Core) Send(to wire.MachineID, kind wire.Kind, body []byte) bool {
	if l := m.linkTo(to); l == nil || !knownKind(kind) || len(body) > wire.MaxBody || !l.send(kind, body) {
		m.dropped.Add(1)
		return false
	}
	return true
}

func (l *link) send(kind wire.Kind, body []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired || !l.backlog.hasRoom(kind, len(body), l.core.queued.Load()) {
		return false
	}
	if c := l.conn; c != nil {
		return c.exchangeLocked(kind, body) || l.conn == c && c.streamLocked(kind, body)
	}
	if l.dial == nil && l.outage != nil && l.core.now() < l.outage.quietUntil {
		return false
	}
	l.queueLocked(kind, body)
	l.dialLocked(firm)
	return true
}

func (l *link) queueLocked(kind wire.Kind, body []byte) {
	if l.backlog == nil {
		l.backlog = new(backlog)
	}
	l.core.queued.Add(int64(l.backlog.push(kind, body)))
}

// streamLocked sends a message over the connection, and reports false if that broke it.
// The common case is one write, on the caller's goroutine. Refill takes whatever that leaves.
func (c *Conn) streamLocked(kind wire.Kind, body []byte) bool {
	l := c.link
	if c.busy {
		l.queueLocked(kind, body)
		return true
	}
	b := newBurst()
	defer bursts.Put(b)
	for first := true; first || len(body) > 0 && !b.full(); first = false {
		var grown []byte
		grown, body = appendFrame(b.bytes, kind, body)
		b.add(grown)
	}
	if !c.writeLocked(b.frames, len(body) > 0) {
		return false
	}
	if len(body) > 0 {
		l.queueLocked(kind, body)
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
	for l.backlog != nil && !b.full() {
		grown, freed := l.backlog.appendFrame(b.bytes)
		b.add(grown)
		l.core.queued.Add(-int64(freed))
		if l.backlog.size() == 0 {
			l.backlog = nil
		}
	}
	return b.frames
}
