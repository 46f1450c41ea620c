package link

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// circuitWindow is the credit with which each direction of a circuit starts: the bytes that may be sent and not yet read.
	// The reader renews it, so one that is paused holds up neither the relay nor other circuits.
	circuitWindow = 128 << 10
	// maxData is the most that one chunk carries, so that circuits take turns.
	maxData = 8 << 10
)

var (
	errNoWay     = errors.New("no relay has a way to the peer")
	errRelayLost = errors.New("the relay was lost")
	errNoAnswer  = errors.New("the peer did not answer through the relay")
)

// Service says what a circuit carries.
type Service uint8

// The services.
const (
	LinkService  Service = iota // the pair's own connection
	OtherService                // whatever the host's user makes of it
)

// leg is what takes a circuit's chunks from one connection: a Circuit at its ends, and a hop at its relay. No lock is held in these calls.
type leg interface {
	takeData(data []byte, now time.Duration)
	takeCredit(bytes int, now time.Duration)
	// ended comes once it has been taken out of its session.
	ended(cause error)
}

// legs is the circuits on a connection, by number. The connection's dialler gives odd numbers, and its acceptor even ones.
type legs struct {
	circuits map[uint64]leg
	opened   uint64 // how many this end has numbered
}

// addLegLocked gives a leg this end's next number.
func (s *session) addLegLocked(l leg) (id uint64, ok bool) {
	s.opened++
	id = 2*s.opened + bit(s.conn.dialled)
	return id, s.putLegLocked(id, l)
}

// putLegLocked reports false if the connection can have no more. A circuit carries none.
func (s *session) putLegLocked(id uint64, l leg) bool {
	if s.conn.cause != nil || s.conn.circuit != nil || len(s.circuits) >= len(s.core.table.Load().links)+16 {
		return false
	}
	if s.circuits == nil {
		s.circuits = map[uint64]leg{}
	}
	s.circuits[id] = l
	return true
}

// writeLeg sends a chunk of a circuit. It reports false if that has ended, or if there is no room for its data.
func (s *session) writeLeg(id uint64, u use, t chunkType, data []byte, numbers ...uint64) bool {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.circuits[id] == nil || t == dataChunk && !s.link.backlog.takesData(s.core.queued.Load()) {
		return false
	}
	if t == closeChunk {
		delete(s.circuits, id)
	}
	b := newBatch()
	defer batches.Put(b)
	b.bytes = appendChunk(b.bytes, t, data, append([]uint64{id}, numbers...)...)
	s.conn.streamOwnLocked(message{kind: circuitKind, use: u, counted: t == dataChunk && u == forEnvelope, body: b.bytes})
	return true
}

// endLegs follows the end of the connection.
func (s *session) endLegs() {
	s.link.mu.Lock()
	all := s.circuits
	s.circuits = nil
	s.link.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(all)) {
		all[id].ended(errRelayLost)
	}
}

func (s *session) receiveOfCircuit(t chunkType, value []byte, now time.Duration) bool {
	r := wire.NewReader(value)
	id := r.Uvarint()
	s.link.mu.Lock()
	l := s.circuits[id]
	if t == closeChunk {
		delete(s.circuits, id)
	}
	s.link.mu.Unlock()
	switch {
	case t == openChunk:
		far, service, incoming := readMachine(&r), Service(r.Int(127)), r.Bool()
		if r.Err() != nil || l != nil || id%2 == bit(s.conn.dialled) {
			return false
		}
		if incoming && !s.acceptCircuit(id, far, service) || !incoming && !s.splice(id, far, service, now) {
			s.link.mu.Lock()
			defer s.link.mu.Unlock()
			s.writeLocked(circuitKind, forRelay, appendChunk(nil, closeChunk, nil, id))
		}
	case l == nil: // it has just been closed here
	case t == dataChunk:
		l.takeData(r.Take(r.Len()), now)
	case t == creditChunk:
		l.takeCredit(r.Int(circuitWindow), now)
	default:
		l.ended(io.EOF)
	}
	return r.Err() == nil
}

// Circuit is one end of a stream of bytes through a relay. The relay can read and change them, and can lie about who is at
// the other end, so the host runs TLS over it. Its methods never wait, and may be called under any lock.
type Circuit struct {
	session *session // with the relay
	id      uint64
	service Service
	called  bool // by this end

	mu sync.Mutex
	// answered takes the outcome of a call. It is nil once there is one.
	answered func(error)
	wake     func()
	// spoke is when this end called, or else first wrote, or never. trip is how long it was until something came after that, or zero.
	spoke, trip time.Duration
	in, out     bytes.Buffer
	// credit is the bytes that may still be sent. read is those that have been read since the other end last got credit.
	credit, read int
	flushing     bool  // a call of flush is due or running
	closing      bool  // Close has been called
	cause        error // why nothing more will come
}

// Service returns what the circuit carries.
func (c *Circuit) Service() Service { return c.service }

// Notify has wake called whenever Read or Unsent may have changed. It must not wait, or call the core.
func (c *Circuit) Notify(wake func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wake = wake
}

// Read returns what has come, which may be nothing. After the last of it, it returns why the circuit ended.
func (c *Circuit) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.in.Len() == 0 {
		return 0, c.cause
	}
	n, _ := c.in.Read(p)
	shrink(&c.in)
	if c.read += n; c.read >= circuitWindow/4 {
		c.flushSoonLocked()
	}
	return n, nil
}

// shrink lets go of a long buffer that is empty, since a machine may have hundreds of idle circuits.
func shrink(b *bytes.Buffer) {
	if b.Len() == 0 && b.Cap() > 2*maxPayload {
		*b = bytes.Buffer{}
	}
}

// Write takes all of p. The caller bounds what is Unsent.
func (c *Circuit) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cause != nil {
		return 0, c.cause
	}
	c.spoke = min(c.spoke, c.session.core.now())
	c.flushSoonLocked()
	return c.out.Write(p)
}

// Unsent returns the bytes that have been written and have no credit yet, or else why the circuit ended.
func (c *Circuit) Unsent() (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.out.Len()-c.credit, 0), c.cause
}

// Close ends the circuit. What has been written is still sent, but for what is Unsent.
func (c *Circuit) Close() { c.fail(io.ErrClosedPipe) }

func (c *Circuit) fail(cause error) {
	c.mu.Lock()
	c.closing, c.in = true, bytes.Buffer{}
	c.flushSoonLocked()
	c.mu.Unlock()
	c.ended(cause)
}

// RoundTrip is that of the circuit's opening. It and the next three methods serve a Stream.
func (c *Circuit) RoundTrip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.trip, time.Microsecond)
}

// SegmentSize is what an envelope is trusted to hold.
func (*Circuit) SegmentSize() int { return relayedLimit }

// Addrs returns none.
func (*Circuit) Addrs() (local, remote netip.Addr) { return local, remote }

// KeepAlive does nothing, since the connections to the relay have their own.
func (*Circuit) KeepAlive(_, _ time.Duration) {}

// flushSoonLocked leaves the sending to a timer, since it takes the lock of the relay's link.
func (c *Circuit) flushSoonLocked() {
	if !c.flushing && c.cause == nil {
		c.flushing = true
		c.session.core.cfg.Host.AfterFunc(0, c.flush)
	}
}

func (c *Circuit) flush() {
	u := forEnvelope
	if c.service != LinkService {
		u = forCircuit
	}
	b := newBatch()
	defer batches.Put(b)
	for {
		c.mu.Lock()
		data, granted, closing := append(b.bytes, c.out.Next(min(c.credit, maxData))...), 0, c.closing
		if c.credit -= len(data); c.read >= circuitWindow/4 {
			granted, c.read = c.read, 0
		}
		shrink(&c.out)
		more := len(data)+granted > 0
		c.flushing = more
		c.mu.Unlock()
		if granted > 0 {
			c.session.writeLeg(c.id, u, creditChunk, nil, uint64(granted))
		}
		if refused := len(data) > 0 && !c.session.writeLeg(c.id, u, dataChunk, data); refused || closing && !more {
			c.session.writeLeg(c.id, u, closeChunk, nil)
			c.ended(errNoRoom)
			return
		}
		if !more {
			return
		}
	}
}

func (c *Circuit) takeData(data []byte, now time.Duration) {
	c.mu.Lock()
	within := c.in.Len()+c.read+len(data) <= circuitWindow
	if within && c.cause == nil {
		c.in.Write(data)
		c.heardLocked(now)
	}
	if c.mu.Unlock(); !within {
		c.fail(ErrBadFrame)
	}
}

// takeCredit also takes the first, by which the far end accepts a call.
func (c *Circuit) takeCredit(bytes int, now time.Duration) {
	c.mu.Lock()
	if c.credit = min(c.credit+bytes, circuitWindow); c.out.Len() > 0 {
		c.flushSoonLocked()
	}
	c.heardLocked(now)
	c.answerAndUnlock(nil)
}

func (c *Circuit) heardLocked(now time.Duration) {
	if c.wake(); c.trip == 0 && now > c.spoke {
		c.trip = now - c.spoke
	}
}

func (c *Circuit) ended(cause error) {
	c.mu.Lock()
	if c.cause == nil {
		c.cause = cause
	}
	c.wake()
	c.answerAndUnlock(cause)
}

func (c *Circuit) answerAndUnlock(outcome error) {
	answered := c.answered
	c.answered = nil
	if c.mu.Unlock(); answered != nil {
		answered(outcome)
	}
}
