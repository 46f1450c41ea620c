package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// clockSlack is how far the wall clock may move against the steady one before the kernel's stamps are not believed.
const clockSlack = 200 * time.Microsecond

// inbound dates the bytes that a connection receives, and the requests that they make.
//
// Bytes arrived after their socket was last seen empty, and before they were first seen. Where
// the kernel stamps packets, they arrived by their stamp, and exactly then if they came in one.
type inbound struct {
	mu      sync.Mutex
	empty   time.Time // all unread bytes came after it
	noticed time.Time // when a sweep found unread bytes, or zero
	looked  time.Time // a reading of both clocks from before those bytes
	last    time.Time // all that has been read came by then
	read    uint64    // bytes so far
	packets uint32    // how many had come when all were last known to be read
	counted milestone // the bytes that the kernel had at an earlier read, and when
	ahead   readAhead

	records *tlsRecords // nil without TLS

	head     arrival   // of the request that is being read or served
	idle     time.Time // when the request before it had been served
	wrote    time.Time // when the last write before it had been served
	awaited  bool      // the server has begun to wait for it
	serving  bool      // its head has been read
	headRead bool      // some bytes were read for its head
	whole    bool      // its body has been read too
	replying bool      // its reply has begun, so further bytes are taken for the next request

	// undeclared is since when the connection has been known to hold a request that may be a write
	// and has not named its records, or zero. declared is nil, or closed when that ends.
	undeclared time.Time
	declared   chan struct{}
}

// receive reads from the socket, and dates what it gets.
func (c *client) receive(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	if waitErr := c.raw.Read(func(fd uintptr) bool {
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

// take is one read that does not wait.
func (in *inbound) take(fd int, p []byte) (int, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	// net/http reads on while it serves, to see a client leave. Bytes that it took now would lie in its buffer, like
	// those that came with this request, and could not be dated apart from them.
	if in.whole && in.replying && !stateOf(fd).hungUp {
		return 0, unix.EAGAIN
	}
	held := uint64(plainAhead)
	if in.records != nil {
		p, held = p[:in.records.limit(min(len(p), secureRead))], secureAhead
	}
	before, offset := time.Now(), in.read
	n, stamp, err := readStamped(fd, p)
	if n > 0 {
		a := in.dateLocked(func() socketState { return stateOf(fd) }, n, stamp)
		if in.records != nil {
			a.earliest = in.records.follow(p[:n], a.earliest)
		}
		in.ahead.note(milestone{offset, a.earliest}, in.read, held)
		in.noteLocked(a)
	}
	if errors.Is(err, unix.EAGAIN) || n > 0 && n < len(p) {
		in.emptyLocked(before)
	}
	return n, err
}

func (in *inbound) emptyLocked(at time.Time) {
	if at.After(in.empty) {
		in.empty, in.looked = at, at
	}
}

// dateLocked returns when the first of n bytes that have just been read arrived.
func (in *inbound) dateLocked(askKernel func() socketState, n int, stamp time.Time) arrival {
	now := time.Now() // first, or a pause just after the kernel's answer would be left out
	state := askKernel()
	if in.read >= in.counted.offset && state.bytes > in.read { // a socket that is never seen empty still has later bytes
		in.emptyLocked(in.counted.after)
		in.counted = milestone{state.bytes, now}
	}
	a := arrival{earliest: in.empty, noticed: now}
	if !in.noticed.IsZero() {
		a.noticed, in.noticed = in.noticed, time.Time{}
	}
	by := now
	if state.quiet > 0 { // measured from a later moment than now, by as much as has passed
		by = sooner(now, time.Now().Add(-state.quiet))
	}
	if stepped := now.Round(0).Sub(in.looked.Round(0)) - now.Sub(in.looked); !stamp.IsZero() && stepped.Abs() < clockSlack {
		by = sooner(by, now.Add(stamp.Sub(now)))
		if state.packets == in.packets+1 && !state.hungUp { // the packet that hangs up is not counted, but gives its stamp
			a.earliest = by
		}
	}
	if in.read += uint64(n); in.read == state.bytes {
		in.packets = state.packets
	}
	in.last = later(in.last, later(by, a.earliest))
	a.latest = later(sooner(by, a.noticed), a.earliest)
	return a
}

// noteLocked counts bytes that have been read towards a request's head, unless that is whole.
func (in *inbound) noteLocked(a arrival) {
	in.suspectLocked(a.noticed)
	switch {
	case in.serving:
	case in.headRead:
		in.head.latest = later(in.head.latest, a.latest)
	default:
		in.head, in.headRead = a, true
	}
}

// suspectLocked notes that bytes have come, which begin a request unless they are the rest of one.
func (in *inbound) suspectLocked(now time.Time) {
	if begins := !in.serving && !in.headRead; begins && now.Sub(in.undeclared) > declareWithin || in.replying && in.undeclared.IsZero() {
		in.undeclared = now
	}
}

// SetWriteDeadline is how net/http tells where requests begin. It sets the server's WriteTimeout once it
// has read a head, and lifts it once it has sent the reply. It does the same around a TLS handshake.
func (c *client) SetWriteDeadline(t time.Time) error {
	in := &c.in
	in.mu.Lock()
	switch {
	case t.IsZero():
		in.serving, in.headRead, in.whole, in.replying, in.idle = false, false, false, false, time.Now()
		in.head.earliest = later(in.head.earliest, in.ahead.passed.after)
		if in.awaited = false; in.records != nil {
			in.records.shaken = true
		}
	case !in.serving:
		// A head for which nothing was read lay in a buffer. It came with the request before it, or since.
		if in.serving = true; !in.headRead {
			in.head.latest = later(in.head.latest, in.last)
		}
	}
	in.mu.Unlock()
	return c.TCPConn.SetWriteDeadline(t)
}

// SetReadDeadline is how net/http tells that it has the first bytes of a further request: it sets a deadline
// before it waits for those, and another after.
// If none was read since the last request, they came with that, and the rest of the head must not be taken for its start.
func (c *client) SetReadDeadline(t time.Time) error {
	in := &c.in
	in.mu.Lock()
	if in.awaited && !in.serving && !in.headRead {
		in.headRead, in.head.latest = true, later(in.head.latest, in.last)
	}
	in.awaited = true
	in.mu.Unlock()
	return c.TCPConn.SetReadDeadline(t)
}

// watchBody returns a request that notes when it has been read whole.
func (in *inbound) watchBody(r *http.Request) *http.Request {
	body := watchedBody{r.Body, in}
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

// declare says that the request being served is no write, or has named its records.
func (in *inbound) declare() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.declareLocked()
}

func (in *inbound) declareLocked() {
	if in.undeclared = (time.Time{}); in.declared != nil {
		close(in.declared)
		in.declared = nil
	}
}

// endWrite notes that a write has been served.
func (in *inbound) endWrite() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.wrote = time.Now()
}

// reply notes that the node sends something.
func (in *inbound) reply() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.serving && !in.replying {
		in.replying = true
		in.declareLocked()
	}
}

// awaitDeclared returns once the connection holds no request that may be a write and has not named its records,
// or that has had declareWithin to do so, or at the limit.
func (in *inbound) awaitDeclared(limit time.Time) {
	in.mu.Lock()
	wait := time.Until(sooner(in.undeclared.Add(declareWithin), limit))
	if wait > 0 && in.declared == nil {
		in.declared = make(chan struct{})
	}
	declared := in.declared
	in.mu.Unlock()
	if wait > 0 {
		select {
		case <-declared:
		case <-time.After(wait):
		}
	}
}
