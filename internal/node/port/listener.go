package port

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/sockets"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/node/port/socket"
	"tidewater/internal/transport/ask"
	"tidewater/internal/transport/dial"

	"golang.org/x/sys/unix"
)

const (
	// maxWaiting is as many connections as Linux queues for a listener by default.
	maxWaiting = 4096
	// reservedDescriptors has room for those, as many again in service, a link to each of 1,000 members, and files.
	reservedDescriptors = 16 << 10
	// A connection that has lain for staleAfter is stale: an ordinary search on it has expired.
	staleAfter = ask.DefaultDeadline
	// releaseEvery is the pace at which stale connections are served. One takes a tenth of that or less,
	// so several nodes that wake on one core leave time for the requests that can still be on time.
	releaseEvery = 2 * time.Millisecond
	// releaseBurst is how many are served together by a node that is too busy to keep that pace.
	releaseBurst = 4
	// shortWait is how long to wait for a connection that the kernel has said is there.
	shortWait = 100 * time.Millisecond
	// resendAfter is what a lost packet costs a reply, so that one which leaves at its deadline is still under 100 ms late.
	// It is twice the time for which Linux may put off an acknowledgement.
	resendAfter = 80 * time.Millisecond
)

// Listener is a listener that serves fresh connections at once, and stale ones at a slow pace, the newest first.
// A node that wakes from a pause finds hundreds. One goroutine at a time may call Accept.
type Listener struct {
	*arrival.Listener
	writers   delivery.Group
	bytesRead atomic.Uint64
	working   atomic.Int64 // requests that wait for the node

	fresh, stale []*conn   // in order of arrival
	due          time.Time // for the next stale one
	// cleared is nil unless there are stale connections, and is closed once there are none.
	cleared atomic.Pointer[chan struct{}]
}

// Clients is a port from which a server of NewServer takes its connections.
type Clients interface {
	net.Listener
	// Drain is described at [Listener.Drain].
	Drain(ctx context.Context, srv *http.Server, patience time.Duration) error
}

// plain is a port on a network that is not the kernel's, and so can neither date requests nor follow replies.
type plain struct{ net.Listener }

func (plain) Drain(ctx context.Context, srv *http.Server, _ time.Duration) error {
	return srv.Shutdown(ctx)
}

// Listen opens a port, which on the system's network is a *Listener.
func Listen(address string) (Clients, error) {
	// Both defaults would slow the accepting, which stands between a node's waking and its first reply.
	options := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { dial.ResendAfter(fd, resendAfter) }) // which connections inherit
	}}
	options.SetMultipathTCP(false)
	listener, err := sockets.ListenWith(&options, address)
	if err != nil {
		return nil, err
	}
	tcp, ofKernel := listener.(*net.TCPListener)
	if !ofKernel {
		return plain{listener}, nil
	}
	dated, err := arrival.NewListener(tcp)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	l := &Listener{Listener: dated}
	l.reserveDescriptors()
	return l, nil
}

// Accept returns the next connection to serve.
func (l *Listener) Accept() (net.Conn, error) {
	for len(l.fresh) == 0 && !l.staleIsDue() {
		// Without stale connections the time is zero, which means no deadline.
		_ = l.SetDeadline(l.due)
		if err := l.fill(); err != nil {
			if len(l.stale) == 0 {
				return nil, err
			}
			time.Sleep(time.Until(l.due)) // if descriptors ran out, serving frees some
		}
	}
	var c *conn
	if l.staleIsDue() {
		c = l.release()
	} else {
		c, l.fresh[0], l.fresh = l.fresh[0], nil, l.fresh[1:]
	}
	_ = c.SetKeepAliveConfig(delivery.KeepAlive) // fails only if the client has left
	return c, nil
}

func (l *Listener) staleIsDue() bool { return len(l.stale) > 0 && !time.Now().Before(l.due) }

// fill waits for a connection, and goes on through the queue until it finds a fresh one.
func (l *Listener) fill() error {
	for left := 1; left > 0; left-- {
		taken, state, err := l.Take()
		if err != nil {
			return err
		}
		c := &conn{Conn: taken, out: l.writers.NewWriter(taken.TCPConn, state), listener: l}
		if len(l.stale) == maxWaiting || state.Quiet < staleAfter {
			l.fresh = append(l.fresh, c)
			return nil
		}
		if l.stale = append(l.stale, c); len(l.stale) == 1 {
			l.due = time.Now()
			l.cleared.Store(new(make(chan struct{})))
		}
		if left == 1 {
			left += socket.Inspect(l.TCPListener).Queued
			_ = l.SetDeadline(time.Now().Add(shortWait))
		}
	}
	return nil
}

func (l *Listener) release() *conn {
	last := len(l.stale) - 1
	c := l.stale[last]
	l.stale[last], l.stale = nil, l.stale[:last]
	if l.due = l.due.Add(releaseEvery); time.Since(l.due) > releaseBurst*releaseEvery {
		l.due = time.Now().Add(-(releaseBurst - 1) * releaseEvery)
	}
	if last == 0 {
		l.due = time.Time{}
		close(*l.cleared.Swap(nil))
	}
	return c
}

// AwaitBacklog returns once the node has served every stale connection, or the request has ended.
func AwaitBacklog(r *http.Request) {
	c := connOf(r)
	if c == nil {
		return
	}
	if cleared := c.listener.cleared.Load(); cleared != nil {
		select {
		case <-*cleared:
		case <-r.Context().Done():
		}
	}
}

// reserveDescriptors grows the process's table of descriptors ahead of need. Linux doubles it on
// demand from 64, and each time holds up whoever needs one for 10 to 30 ms. That only costs time, so it may fail.
func (l *Listener) reserveDescriptors() {
	var limit unix.Rlimit
	raw, err := l.SyscallConn()
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		if high, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedDescriptors))-1); err == nil {
			_ = unix.Close(high)
		}
	})
}
