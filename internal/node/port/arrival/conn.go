package arrival

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/clock"
	"tidewater/internal/node/port/socket"
)

// Conn is a connection that dates the requests which net/http reads from it.
type Conn struct {
	*net.TCPConn
	raw      syscall.RawConn
	fd       uintptr
	number   uint64    // in the order of accepting, from 1
	joined   time.Time // it has been in its listener's sockets since then
	listener *Listener
	in       inbound
}

// CarriesTLS says that the connection's bytes are TLS records. It is called before any is read.
func (c *Conn) CarriesTLS() { c.in.records = new(tlsRecords) }

// Forget takes the connection out of its listener's sweeps. It is called before the connection is closed.
func (c *Conn) Forget() {
	c.listener.forget(c)
	c.in.declare()
}

// Serial is the same only for requests of one connection.
func (c *Conn) Serial() uint64 { return c.number }

// HungUpBy reports whether the client has stopped sending, since the kernel does not say when it did.
func (c *Conn) HungUpBy(time.Time) bool { return socket.Inspect(c).HungUp }

// Recheck is false, since HungUpBy is always current.
func (c *Conn) Recheck() bool { return false }

// NoWrite says that the request being served is no write, so that none waits for it.
func (c *Conn) NoWrite() { c.in.declare() }

// AwaitEarlier says that the request being served has named its records, and waits a moment for those that arrived by a time to do the same.
func (c *Conn) AwaitEarlier(arrived time.Time) {
	c.in.declare()
	c.listener.awaitEarlier(arrived)
}

// Contended says that the request being served writes a record at about the same time as another connection. The listener then dates requests more closely for a while.
func (c *Conn) Contended() { c.listener.watch.extend(c.listener.sweepUnlessJustSwept) }

// EndWrite notes that a write has been served.
func (c *Conn) EndWrite() {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	c.in.wrote = time.Now()
}

// Replying notes that the server sends something.
func (c *Conn) Replying() {
	in := &c.in
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.serving && !in.replying {
		in.replying = true
		in.declareLocked()
	}
}

// Read reads from the socket, and dates what it gets.
func (c *Conn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	if waitErr := c.raw.Read(func(fd uintptr) bool {
		c.in.noteEmpty(c.listener.seenEmpty(c))
		for n, err = c.in.take(int(fd), p); errors.Is(err, unix.EINTR); {
			n, err = c.in.take(int(fd), p)
		}
		return !errors.Is(err, unix.EAGAIN)
	}); waitErr != nil {
		err = errors.Unwrap(waitErr)
	} else if err != nil {
		err = os.NewSyscallError("read", err)
	}
	switch {
	case err != nil: // as net.TCPConn words it, by which net/http knows a client that has left
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// SetWriteDeadline is how net/http tells where requests begin. It sets the server's WriteTimeout once it
// has read a head, and lifts it once it has sent the reply. It does the same around a TLS handshake.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	in := &c.in
	in.mu.Lock()
	switch {
	case t.IsZero():
		in.serving, in.headRead, in.whole, in.replying, in.idle = false, false, false, false, time.Now()
		in.head.Earliest = clock.Later(in.head.Earliest, in.ahead.passed.after)
		if in.awaited = false; in.records != nil {
			in.records.shaken = true
		}
	case !in.serving:
		// A head for which nothing was read lay in a buffer. It came with the request before it, or since.
		if in.serving = true; !in.headRead {
			in.head.Latest = clock.Later(in.head.Latest, in.last)
		}
	}
	in.mu.Unlock()
	return c.TCPConn.SetWriteDeadline(t)
}

// SetReadDeadline is how net/http tells that it has the first bytes of a further request: it sets a deadline
// before it waits for those, and another after.
// If none was read since the last request, they came with that, and the rest of the head must not be taken for its start.
func (c *Conn) SetReadDeadline(t time.Time) error {
	in := &c.in
	in.mu.Lock()
	if in.awaited && !in.serving && !in.headRead {
		in.headRead, in.head.Latest = true, clock.Later(in.head.Latest, in.last)
	}
	in.awaited = true
	in.mu.Unlock()
	return c.TCPConn.SetReadDeadline(t)
}

// WatchBody returns a request that notes when it has been read whole.
func (c *Conn) WatchBody(r *http.Request) *http.Request {
	body := watchedBody{r.Body, &c.in}
	if r.Body == http.NoBody {
		body.ended()
		return r
	}
	r = r.WithContext(r.Context()) // net/http goes by the type of its own body
	r.Body = body
	return r
}

type watchedBody struct {
	io.ReadCloser
	in *inbound
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		b.ended()
	}
	return n, err
}

func (b watchedBody) ended() {
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	b.in.whole = true
}
