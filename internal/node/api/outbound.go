package api

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/search/ask"
)

// A wait for a client's acknowledgement looks again after twice as long each time, within these bounds.
const leastDeliveryPoll, mostDeliveryPoll = 2 * time.Millisecond, 100 * time.Millisecond

// outbound tells how much of what was written to a connection has reached the client's machine. Until then it may wait in
// the queue of a network card, from which nothing can take it back, or be sent again.
type outbound struct {
	far     bool         // the client is on another machine
	written atomic.Int64 // bytes, counted once the kernel has them

	mu        sync.Mutex
	delivered int64 // at least
	followers int
	closed    bool // by the server. The socket stays open while there are followers.
}

func isFar(conn *net.TCPConn) bool {
	local, _ := conn.LocalAddr().(*net.TCPAddr)
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	return local == nil || remote == nil || !local.IP.Equal(remote.IP)
}

// follow returns a request's client, which can be asked for awaitDelivery until unfollow. It is nil if no record can wait on its way there.
func follow(r *http.Request) *client {
	c := clientOf(r)
	if c == nil || !c.out.far {
		return nil
	}
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	c.out.followers++
	return c
}

func (c *client) unfollow() {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	if c.out.followers--; c.out.followers == 0 && c.out.closed {
		_ = c.TCPConn.Close()
	}
}

// closeUnlessFollowed leaves a socket that is followed open, though both ends see it as closed.
func (c *client) closeUnlessFollowed() error {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	if c.out.closed = true; c.out.followers == 0 {
		return c.TCPConn.Close()
	}
	_, _ = c.CloseWrite(), c.CloseRead() // each fails only if the client has left
	return nil
}

// awaitDelivery returns once the client's machine has acknowledged all that has been written so far, or after ask.Linger.
// It also returns once moot is closed, which may be nil.
func (c *client) awaitDelivery(moot <-chan struct{}) {
	written, limit := c.out.written.Load(), time.Now().Add(ask.Linger)
	for pause := leastDeliveryPoll; c.delivered() < written && time.Now().Before(limit); pause = min(2*pause, mostDeliveryPoll) {
		select {
		case <-time.After(pause):
		case <-moot:
			return
		}
	}
}

func (c *client) delivered() int64 {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	written, broken := c.out.written.Load(), c.out.closed && inspect(c).closed
	_ = c.raw.Control(func(fd uintptr) { c.out.delivered = max(c.out.delivered, written-int64(queuedIn(int(fd)))) })
	if broken { // it will acknowledge no more, and many clients that give up must not use up the files
		_ = c.TCPConn.Close()
	}
	return c.out.delivered
}
