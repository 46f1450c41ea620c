package peer

import (
	"sync"
	"time"

	"tidewater/internal/transport/wire"
)

const (
	// burstSize is about the most that is encrypted for one write. An urgent
	// message waits behind no more than this and the kernel's unsentLimit.
	burstSize = 32 << 10
	// sendsPerRoundTripReading spreads the cost of asking the kernel.
	sendsPerRoundTripReading = 4
)

// burst is scratch space for one write.
type burst struct {
	frame     [1 + maxPayload]byte
	encrypted []byte // TLS records
}

var bursts = sync.Pool{New: func() any { return new(burst) }}

// Send writes body to the socket if that would not block, and otherwise queues
// a copy. It reports false if the message was dropped: the queue is full, to is
// not another member, or its link is down and a dial has only just failed.
// After true, a message is either delivered or followed by LinkDown.
func (m *Mesh) Send(to wire.MachineID, kind wire.Kind, body []byte) bool {
	if l := m.linkTo(to); l == nil || !knownKind(kind) || len(body) > wire.MaxBody || !l.send(kind, body) {
		m.dropped.Add(1)
		return false
	}
	return true
}

func (l *link) send(kind wire.Kind, body []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired || !l.backlog.hasRoom(kind, len(body), l.mesh.queued.Load()) {
		return false
	}
	if c := l.conn; c != nil {
		return c.exchangeLocked(kind, body) || l.conn == c && c.streamLocked(kind, body)
	}
	if l.attempt == nil && l.outage != nil && time.Now().Before(l.outage.quietUntil) {
		return false
	}
	l.queueLocked(kind, body)
	l.dialLocked(false)
	return true
}

// streamLocked sends a message over the connection, and reports false if that broke it.
func (c *conn) streamLocked(kind wire.Kind, body []byte) bool {
	if c.flushing {
		c.link.queueLocked(kind, body)
	} else if err := c.writeNowLocked(kind, body); err != nil {
		c.link.breakLocked(c, err)
		return false
	}
	return true
}

func (l *link) queueLocked(kind wire.Kind, body []byte) {
	if l.backlog == nil {
		l.backlog = new(backlog)
	}
	l.mesh.queued.Add(int64(l.backlog.push(kind, body)))
}

// writeNowLocked is the common case: one system call on the caller's goroutine.
// Whatever that leaves is handed to a flusher.
func (c *conn) writeNowLocked(kind wire.Kind, body []byte) error {
	b := bursts.Get().(*burst)
	defer bursts.Put(b)
	b.encrypted = b.encrypted[:0]
	for first := true; first || len(body) > 0 && len(b.encrypted) < burstSize; first = false {
		var frame []byte
		frame, body = appendFrame(b.frame[:0], kind, body)
		if err := c.encryptLocked(b, frame); err != nil {
			return err
		}
	}
	n, err := c.socket.tryWrite(b.encrypted)
	if err != nil {
		return err
	}
	if len(body) > 0 {
		c.link.queueLocked(kind, body)
	}
	if n < len(b.encrypted) || len(body) > 0 {
		c.startFlushLocked(b.encrypted[n:])
	}
	if c.sends++; c.sends%sendsPerRoundTripReading == 0 && (c.exchanges == nil || !c.exchanges.proven) {
		c.link.rtt.Store(int64(c.socket.roundTrip()))
	} else {
		c.socket.followRoundTrip()
	}
	return nil
}

func (c *conn) encryptLocked(b *burst, frame []byte) error {
	c.socket.encrypted = &b.encrypted
	_, err := c.tls.Write(frame)
	c.socket.encrypted = nil
	return err
}

// startFlushLocked starts the goroutine that writes unsent and then the
// backlog. It lives only until the link has caught up.
func (c *conn) startFlushLocked(unsent []byte) {
	b := bursts.Get().(*burst)
	b.encrypted = append(b.encrypted[:0], unsent...)
	c.flushing = true
	c.link.mesh.tasks.Go(func() {
		defer bursts.Put(b)
		for c.refill(b, c.socket.writeAll(b.encrypted)) {
		}
	})
}

// refill takes the outcome of one write, and reports whether b holds another.
func (c *conn) refill(b *burst, err error) bool {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	c.socket.followRoundTrip()
	b.encrypted = b.encrypted[:0]
	for err == nil && l.conn == c && l.backlog != nil && len(b.encrypted) < burstSize {
		frame, freed := l.backlog.appendFrame(b.frame[:0])
		l.mesh.queued.Add(-int64(freed))
		if l.backlog.size() == 0 {
			l.backlog = nil
		}
		err = c.encryptLocked(b, frame)
	}
	if err != nil {
		l.breakLocked(c, err)
	}
	c.flushing = err == nil && len(b.encrypted) > 0
	return c.flushing
}
