package virtualnet

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection.
type conn struct {
	at               *net.TCPAddr
	peer             *conn
	fd               int
	reading, writing direction

	mu     sync.Mutex
	closed bool
	users  int // of fd, which the last of them closes
}

// direction is the reads of a conn, or its writes.
type direction struct {
	turn     chan struct{} // is full during one
	retry    chan struct{} // tells that one that something has changed
	deadline time.Time     // under conn.mu
}

func newDirection() direction {
	return direction{turn: make(chan struct{}, 1), retry: make(chan struct{}, 1)}
}

func (d *direction) wake() {
	select {
	case d.retry <- struct{}{}:
	default:
	}
}

func newPair(from, to netip.AddrPort) (client, server *conn, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	end := func(fd int, at netip.AddrPort) *conn {
		syscall.CloseOnExec(fd)
		err = errors.Join(err, syscall.SetNonblock(fd, true))
		return &conn{at: net.TCPAddrFromAddrPort(at), fd: fd, reading: newDirection(), writing: newDirection()}
	}
	client, server = end(fds[0], from), end(fds[1], to)
	client.peer, server.peer = server, client
	return client, server, err
}

// use lends the descriptor to f, unless the conn is closed.
func (c *conn) use(f func(fd uintptr)) error {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return net.ErrClosed
	}
	c.users++
	c.mu.Unlock()
	f(uintptr(c.fd))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users--; c.closed && c.users == 0 {
		_ = syscall.Close(c.fd)
		c.peer.reading.wake()
		c.peer.writing.wake()
	}
	return nil
}

// repeat calls try until it is done, and after each call wakes the other end, for which that may have made data or room.
func (c *conn) repeat(own, other *direction, try func(fd uintptr) (done bool)) error {
	own.turn <- struct{}{}
	defer func() { <-own.turn }()
	for {
		c.mu.Lock()
		deadline := own.deadline
		c.mu.Unlock()
		if !deadline.IsZero() && !time.Now().Before(deadline) {
			return os.ErrDeadlineExceeded
		}
		var done bool
		err := c.use(func(fd uintptr) { done = try(fd) })
		if other.wake(); done || err != nil {
			return err
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-own.retry:
		case <-expired:
		}
	}
}

func (c *conn) failure(op string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.at, Addr: c.peer.at, Err: err}
}

func mustWait(err error) bool { return errors.Is(err, syscall.EAGAIN) }

func (c *conn) Read(p []byte) (n int, err error) {
	if waitErr := (raw{c}).Read(func(fd uintptr) bool {
		n, err = syscall.Read(int(fd), p)
		return !mustWait(err)
	}); waitErr != nil {
		return 0, waitErr
	}
	if n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	return max(n, 0), c.failure("read", err)
}

func (c *conn) Write(p []byte) (written int, err error) {
	if waitErr := (raw{c}).Write(func(fd uintptr) bool {
		for err = nil; err == nil && written < len(p); {
			var n int
			n, err = syscall.Write(int(fd), p[written:])
			written += max(n, 0)
		}
		return !mustWait(err)
	}); waitErr != nil {
		return written, waitErr
	}
	return written, c.failure("write", err)
}

func (c *conn) Close() error {
	defer c.reading.wake()
	defer c.writing.wake()
	return c.failure("close", c.use(func(uintptr) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.closed = true
	}))
}

// CloseWrite is as for a net.TCPConn.
func (c *conn) CloseWrite() error {
	defer c.peer.reading.wake()
	return c.failure("close", c.use(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) })) // it fails only if the peer has left
}

func (c *conn) setDeadline(t time.Time, of ...*direction) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range of {
		d.deadline = t
		d.wake()
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error         { return c.setDeadline(t, &c.reading, &c.writing) }
func (c *conn) SetReadDeadline(t time.Time) error     { return c.setDeadline(t, &c.reading) }
func (c *conn) SetWriteDeadline(t time.Time) error    { return c.setDeadline(t, &c.writing) }
func (c *conn) LocalAddr() net.Addr                   { return c.at }
func (c *conn) RemoteAddr() net.Addr                  { return c.peer.at }
func (c *conn) SyscallConn() (syscall.RawConn, error) { return raw{c}, nil }

// raw is a syscall.RawConn.
type raw struct{ c *conn }

func (r raw) Control(f func(fd uintptr)) error { return r.c.failure("control", r.c.use(f)) }

func (r raw) Read(try func(fd uintptr) bool) error {
	return r.c.failure("read", r.c.repeat(&r.c.reading, &r.c.peer.writing, try))
}

func (r raw) Write(try func(fd uintptr) bool) error {
	return r.c.failure("write", r.c.repeat(&r.c.writing, &r.c.peer.reading, try))
}
