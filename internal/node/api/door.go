package api

import (
	"errors"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"
)

// Every record leaves the node through sendRecords, under a permit that a delete of it waits for or ends.
// The kernel goes on sending what it was given, even while the process is paused. So it is given only what the client has room for,
// and the delete waits until a client on another machine has that (outbound.go).

const (
	// maxGathered is the most that is offered to a socket at once. What it does not take follows as the client reads.
	maxGathered = 256 << 10
	// A reply that waits for its client looks again after an eighth of its wait so far, within these bounds.
	leastRoomPoll, mostRoomPoll = 50 * time.Microsecond, 100 * time.Millisecond
)

// windowProbes asks a client that has no room whether it has some now, in case its own word of that was lost.
// The kernel asks by itself only while it holds bytes for which there is no room, and it is given none.
var windowProbes = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 127}

var errWithdrawn = errors.New("a record of the reply may have been deleted")

// permit is leave to send some records.
type permit interface {
	// use calls send, which does not wait, if no delete of the records has been acknowledged. It reports whether it did.
	// send takes the time until which deletes wait for a client on another machine, and returns how many bytes left.
	use(send func(due time.Time) int) bool
}

// surelyLeft returns how much of a body has left, at least, once so many bytes have on the connection.
// Headers, chunks and TLS add less than it takes off, and compression adds nothing.
func surelyLeft(sent int) int { return sent - sent/8 - 1024 }

// sendRecords sends the reply that write makes, and hangs up if the permit ends first. It starts with one large
// write. Left to itself, net/http writes a page in pieces, and a starved process can wait seconds between them.
func sendRecords(w http.ResponseWriter, r *http.Request, p permit, write func()) {
	if c := clientOf(r); c != nil {
		c.mu.Lock()
		c.gathered, c.permit = takeBuffer(), p
		c.mu.Unlock()
		defer func() {
			sendSoFar(w, r)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.permit = nil
		}()
	}
	write()
}

// sendSoFar sends all that has been written, and ends any gathering.
func sendSoFar(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush() // a client that has left cannot be told
	if c := clientOf(r); c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.releaseLocked()
	}
}

func (c *client) writeLocked(p []byte) (int, error) {
	if c.permit == nil {
		n, err := c.TCPConn.Write(p)
		c.out.written.Add(int64(n))
		return n, err
	}
	if c.gathered != nil && c.gathered.Len()+len(p) <= maxGathered {
		return c.gathered.Write(p)
	}
	if err := c.releaseLocked(); err != nil {
		return 0, err
	}
	return c.passLocked(p)
}

func (c *client) releaseLocked() error {
	gathered := c.gathered
	if gathered == nil {
		return nil
	}
	c.gathered = nil
	defer returnBuffer(gathered)
	_, err := c.passLocked(gathered.Bytes())
	return err
}

// passLocked sends bytes under the permit, as the client has room for them. After an error it hangs up.
func (c *client) passLocked(p []byte) (sent int, err error) {
	stalled := false
	for since := time.Now(); sent < len(p) && err == nil; {
		var n int
		if n, err = c.offerLocked(p[sent:]); n > 0 {
			sent, since = sent+n, time.Now()
			c.moved.Add(1)
		} else if err == nil {
			if !stalled && time.Since(since) > windowProbes.Idle/2 {
				stalled = true
				_ = c.SetKeepAliveConfig(windowProbes) // it fails only if the client has left
			}
			time.Sleep(min(max(time.Since(since)/8, leastRoomPoll), mostRoomPoll))
		}
	}
	if stalled {
		_ = c.SetKeepAliveConfig(keepAlive)
	}
	if err != nil {
		if state, _ := c.sendState(); state.queued > 0 { // a reset drops them, but may keep the client from reading the reply's status
			_ = c.SetLinger(0)
		}
		_ = c.Close()
	}
	return sent, err
}

// offerLocked sends as much as the client and the network have room for now, which may be nothing.
func (c *client) offerLocked(p []byte) (n int, err error) {
	// Unlike Control, Write fails once the connection's deadline has passed.
	if err := c.raw.Write(func(uintptr) bool { return true }); err != nil {
		return 0, err
	}
	state, err := c.sendState()
	if err != nil || state.room <= 0 {
		return 0, err
	}
	if !c.permit.use(func(due time.Time) int {
		n, err = c.transmit(p[:min(len(p), state.room)], due, state.resendAfter)
		return n
	}) {
		return 0, errWithdrawn
	}
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		return 0, nil
	}
	return n, os.NewSyscallError("write", err)
}
