package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"tidewater/internal/search/ask"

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
)

// keepAlive has the defaults, by which a client that has vanished is found in 150 s.
var keepAlive = net.KeepAliveConfig{Enable: true}

// backlog is a listener that serves fresh connections at once, and stale ones at a slow pace, the newest first.
// A node that wakes from a pause finds hundreds. One goroutine at a time may call Accept.
type backlog struct {
	*lookout
	fresh, stale []*client // in order of arrival
	due          time.Time // for the next stale one
	// cleared is nil unless there are stale connections, and is closed once there are none.
	cleared atomic.Pointer[chan struct{}]
}

func listenWithBacklog(address string) (*backlog, error) {
	// Both defaults would slow the accepting, which stands between a node's waking and its first reply.
	options := net.ListenConfig{KeepAlive: -1}
	options.SetMultipathTCP(false)
	listener, err := options.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	l, err := newLookout(listener.(*net.TCPListener))
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	b := &backlog{lookout: l}
	b.reserveDescriptors()
	return b, nil
}

func (b *backlog) Accept() (net.Conn, error) {
	for len(b.fresh) == 0 && !b.staleIsDue() {
		// Without stale connections the time is zero, which means no deadline.
		_ = b.SetDeadline(b.due)
		if err := b.take(); err != nil {
			if len(b.stale) == 0 {
				return nil, err
			}
			time.Sleep(time.Until(b.due)) // if descriptors ran out, serving frees some
		}
	}
	var conn *client
	if b.staleIsDue() {
		conn = b.release()
	} else {
		conn, b.fresh[0], b.fresh = b.fresh[0], nil, b.fresh[1:]
	}
	_ = conn.SetKeepAliveConfig(keepAlive) // fails only if the client has left
	conn.backlog = b
	return conn, nil
}

func (b *backlog) staleIsDue() bool { return len(b.stale) > 0 && !time.Now().Before(b.due) }

// take waits for a connection, and goes on through the queue until it finds a fresh one.
func (b *backlog) take() error {
	for left := 1; left > 0; left-- {
		conn, state, err := b.accept()
		if err != nil {
			return err
		}
		if len(b.stale) == maxWaiting || state.quiet < staleAfter {
			b.fresh = append(b.fresh, conn)
			return nil
		}
		if b.stale = append(b.stale, conn); len(b.stale) == 1 {
			b.due = time.Now()
			b.cleared.Store(new(make(chan struct{})))
		}
		if left == 1 {
			left += inspect(b.TCPListener).queued
			_ = b.SetDeadline(time.Now().Add(shortWait))
		}
	}
	return nil
}

func (b *backlog) release() *client {
	last := len(b.stale) - 1
	conn := b.stale[last]
	b.stale[last], b.stale = nil, b.stale[:last]
	if b.due = b.due.Add(releaseEvery); time.Since(b.due) > releaseBurst*releaseEvery {
		b.due = time.Now().Add(-(releaseBurst - 1) * releaseEvery)
	}
	if last == 0 {
		b.due = time.Time{}
		close(*b.cleared.Swap(nil))
	}
	return conn
}

// awaitBacklog returns once the node has served every stale connection, or the request has ended.
func awaitBacklog(r *http.Request) {
	c := clientOf(r)
	if c == nil {
		return
	}
	if cleared := c.backlog.cleared.Load(); cleared != nil {
		select {
		case <-*cleared:
		case <-r.Context().Done():
		}
	}
}

// reserveDescriptors grows the process's table of descriptors ahead of need. Linux doubles it on
// demand from 64, and each time holds up whoever needs one for 10 to 30 ms. That only costs time, so it may fail.
func (b *backlog) reserveDescriptors() {
	var limit unix.Rlimit
	raw, err := b.SyscallConn()
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		if high, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedDescriptors))-1); err == nil {
			_ = unix.Close(high)
		}
	})
}
