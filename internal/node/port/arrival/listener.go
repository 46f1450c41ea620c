package arrival

import (
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/node/port/socket"

	"golang.org/x/sys/unix"
)

const (
	// declareWithin is the longest that a write waits for requests that arrived before it to name their records.
	declareWithin = 100 * time.Millisecond
	// acceptPoll is how often a write looks whether the connections that came before it have been accepted.
	acceptPoll = 100 * time.Microsecond
)

// Listener accepts a listener's connections, and sweeps them: it asks the kernel which have unread bytes.
// A sweep comes before each write. So a request that is sent after a write was acknowledged is known
// to be the later one, and one that arrived before the write is found and can be waited for.
type Listener struct {
	*net.TCPListener
	// queue is a second descriptor of the listener, by which to wait for a connection without taking it.
	queue    *os.File
	rawQueue syscall.RawConn

	mu        sync.Mutex
	clients   map[*Conn]struct{}
	accepted  uint64    // so far
	accepting bool      // a connection may have left the queue, and not be among the clients yet
	empty     time.Time // all connections in the queue came after it
	allEmpty  time.Time // and so did all unread bytes of those that were in sockets by then

	sockets *socket.Set // the queue and the clients
	watch   watch

	sweeping sync.Mutex // guards the rest
	swept    sweep
}

// sweep is what a look at all connections found.
type sweep struct {
	began      time.Time
	accepted   uint64
	undeclared []*Conn
}

// NewListener takes over a listener.
func NewListener(listener *net.TCPListener) (*Listener, error) {
	queue, err := listener.File()
	if err != nil {
		return nil, err
	}
	l := &Listener{TCPListener: listener, queue: queue, clients: map[*Conn]struct{}{}}
	if l.rawQueue, err = queue.SyscallConn(); err != nil {
		return nil, err
	}
	l.sockets = socket.NewSet()
	return l, l.rawQueue.Control(func(fd uintptr) {
		socket.StampPackets(int(fd))
		l.sockets.Add(fd)
	})
}

// SetDeadline bounds the wait of Take.
func (l *Listener) SetDeadline(t time.Time) error {
	_ = l.queue.SetReadDeadline(t) // it fails as the other does
	return l.TCPListener.SetDeadline(t)
}

// Close stops listening.
func (l *Listener) Close() error {
	l.sockets.Close()
	_ = l.queue.Close()
	return l.TCPListener.Close()
}

// Take waits for a connection, and also returns its state. One goroutine at a time may call it.
func (l *Listener) Take() (*Conn, socket.State, error) {
	_ = l.rawQueue.Read(l.hasQueued) // at a deadline or a Close, AcceptTCP fails too
	l.mu.Lock()
	l.accepting = true
	empty := l.empty
	l.mu.Unlock()
	c, state, err := l.next(empty)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accepting = false; err == nil {
		l.accepted++
		c.number, l.clients[c] = l.accepted, struct{}{}
	}
	return c, state, err
}

// next takes a connection that joined the queue after a time.
func (l *Listener) next(after time.Time) (*Conn, socket.State, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, socket.State{}, err
	}
	c := &Conn{TCPConn: conn, listener: l}
	c.raw, _ = conn.SyscallConn() // neither fails on an open connection
	_ = c.raw.Control(func(fd uintptr) { c.fd = fd })
	l.sockets.Add(c.fd)
	now, state := time.Now(), socket.Inspect(conn)
	c.joined = now
	if c.in.empty, c.in.looked = after, after; state.Age > 0 {
		c.in.empty = clock.Later(after, now.Add(-state.Age))
	}
	c.in.head = Window{c.in.empty, c.in.empty, now}
	return c, state, nil
}

// hasQueued reports whether a connection waits to be accepted, and notes if none does.
func (l *Listener) hasQueued(fd uintptr) bool {
	now := time.Now()
	if socket.Readable(fd) {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.empty = clock.Later(l.empty, now)
	return false
}

// unaccepted reports whether a connection has come and is not yet among the clients, and how many have been accepted.
func (l *Listener) unaccepted() (some bool, accepted uint64) {
	_ = l.rawQueue.Control(func(fd uintptr) { some = l.hasQueued(fd) }) // a closed listener has none
	l.mu.Lock()
	defer l.mu.Unlock()
	return some || l.accepting, l.accepted
}

func (l *Listener) forget(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.clients, c)
}

// awaitEarlier returns once every request that arrived by a time has named its records or is known to be no write,
// or after declareWithin. One that takes longer is overtaken, so the wait spares refusals and is not needed for safety.
func (l *Listener) awaitEarlier(arrived time.Time) {
	limit := time.Now().Add(declareWithin)
	some, accepted := l.unaccepted()
	if some {
		queued := socket.Inspect(l.TCPListener).Queued
		some, accepted = l.unaccepted()
		for all := accepted + uint64(queued) + 1; some && accepted < all && time.Now().Before(limit); some, accepted = l.unaccepted() {
			time.Sleep(acceptPoll)
		}
	}
	for _, c := range l.sweepSince(arrived, accepted).undeclared {
		c.in.awaitDeclared(limit)
	}
}

// sweepSince returns a sweep that began after a time, when at least so many connections had been accepted.
func (l *Listener) sweepSince(t time.Time, accepted uint64) sweep {
	l.sweeping.Lock()
	defer l.sweeping.Unlock()
	if l.swept.began.After(t) && l.swept.accepted >= accepted {
		return l.swept
	}
	l.mu.Lock()
	clients := slices.AppendSeq(make([]*Conn, 0, len(l.clients)), maps.Keys(l.clients))
	l.swept = sweep{began: time.Now(), accepted: l.accepted}
	l.mu.Unlock()
	// A descriptor may be closed and used again meanwhile. What is learnt then goes to a client that reads no more.
	sockets, read := make([]unix.PollFd, len(clients)), make([]uint64, len(clients))
	for i, c := range clients {
		c.in.mu.Lock()
		sockets[i], read[i] = socket.ForReading(c.fd), c.in.read
		c.in.mu.Unlock()
	}
	socket.Poll(sockets)
	now := time.Now()
	for i, c := range clients {
		if c.in.swept(l.swept.began, now, sockets[i].Revents != 0, read[i]) {
			l.swept.undeclared = append(l.swept.undeclared, c)
		}
	}
	return l.swept
}

// swept notes whether the socket had unread bytes at some moment between two times, before which so many had been read.
// It reports whether the connection holds a request that a write should wait for.
func (in *inbound) swept(from, to time.Time, unread bool, read uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case !unread:
		in.emptyLocked(from)
	case read == in.read && in.noticed.IsZero():
		in.noticed = to
		in.suspectLocked(to)
	}
	return to.Sub(in.undeclared) < declareWithin
}
