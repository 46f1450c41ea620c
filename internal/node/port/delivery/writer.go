// Package delivery sends records to a client so that no byte of one leaves the machine after its delete is acknowledged.
//
// Records are written under a Permit, which a delete of them waits for or ends. The kernel goes on sending what it was
// given, even while the process is paused. So it is given only what the client has room for, and the delete also waits
// until a client on another machine has acknowledged that, or its connection has been reset.
package delivery

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/node/port/socket"
)

const (
	// MaxGathered is the most that is offered to a socket at once. What it does not take follows as the client reads.
	MaxGathered = 256 << 10
	// A reply that waits for its client looks again after an eighth of its wait so far, within these bounds.
	leastRoomPoll, mostRoomPoll = 50 * time.Microsecond, 100 * time.Millisecond
)

// KeepAlive has the defaults, by which a client that has vanished is found in 150 s.
var KeepAlive = net.KeepAliveConfig{Enable: true}

// windowProbes asks a client that has no room whether it has some now, in case its own word of that was lost.
// The kernel asks by itself only while it holds bytes for which there is no room, and it is given none.
var windowProbes = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 127}

// ErrWithdrawn says that a permit has ended.
var ErrWithdrawn = errors.New("a record of the reply may have been deleted")

// Permit is leave to send some records.
type Permit interface {
	// Use calls send, which does not wait, if no delete of the records has been acknowledged. It reports whether it did.
	// send takes the time until which deletes wait for a client on another machine, and returns how many bytes left.
	Use(send func(due time.Time) int) bool
}

// Group is the writers of one server. The zero value has none.
type Group struct {
	writes   atomic.Uint64
	inFlight atomic.Int64
}

// Progress returns a number that changes whenever one of them writes.
func (g *Group) Progress() uint64 { return g.writes.Load() }

// Await returns once none has records that are unacknowledged, or ctx has ended.
func (g *Group) Await(ctx context.Context) {
	for g.inFlight.Load() > 0 && ctx.Err() == nil {
		time.Sleep(leastDeliveryPoll)
	}
}

// Writer is the sending half of a connection, beneath any TLS.
type Writer struct {
	conn  *net.TCPConn
	raw   syscall.RawConn
	group *Group
	// windowKnown says that the kernel tells how much the client has room for.
	windowKnown bool
	out         outbound
	alarm       atomic.Pointer[Alarm] // nil unless the reply has a deadline

	mu       sync.Mutex
	gathered *bytes.Buffer // nil unless a reply is being gathered
	permit   Permit        // nil unless the reply has records
	begun    bool          // the first byte of the next reply has been sent
}

// NewWriter takes a connection that has just been accepted, and its state.
func (g *Group) NewWriter(conn *net.TCPConn, state socket.State) *Writer {
	w := &Writer{conn: conn, group: g, windowKnown: state.Window > 0}
	w.raw, _ = conn.SyscallConn() // it does not fail on an open connection
	w.out.far = isFar(conn)
	return w
}

// Under sends all that write writes under a permit, and hangs up if the permit ends first. It gathers the writes until
// the first Flush. Left to itself, net/http writes a page in pieces, and a starved process can wait seconds between them.
func (w *Writer) Under(p Permit, write func()) {
	w.mu.Lock()
	w.gathered, w.permit = memory.TakeBuffer(), p
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		_ = w.releaseLocked() // a client that has left cannot be told
		w.permit = nil
	}()
	write()
}

// Flush sends all that has been written, and ends any gathering.
func (w *Writer) Flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.releaseLocked() // a client that has left cannot be told
}

// BeginReply sends the first byte of the next reply ahead of the rest, unless ctx has ended. It reports whether it did.
func (w *Writer) BeginReply(ctx context.Context, first byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() == nil {
		w.begun = w.alarm.Load().sendAhead(func() int {
			n, _ := w.conn.Write([]byte{first})
			return n
		}) == 1
	}
	return w.begun
}

func (w *Writer) Write(p []byte) (int, error) {
	w.group.writes.Add(1)
	if a := w.alarm.Load(); a != nil && a.secure != nil && a.hasRung() { // only the standby is encrypted from then on
		return w.writeStandby(p)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.begun && len(p) > 0 {
		w.begun = false
		n, err := w.writeLocked(p[1:])
		return n + 1, err
	}
	return w.writeLocked(p)
}

func (w *Writer) writeLocked(p []byte) (int, error) {
	if w.permit == nil {
		n, err := w.writeFreely(p)
		w.out.written.Add(int64(n))
		return n, err
	}
	if w.gathered != nil && w.gathered.Len()+len(p) <= MaxGathered {
		return w.gathered.Write(p)
	}
	if err := w.releaseLocked(); err != nil {
		return 0, err
	}
	return w.passLocked(p)
}

// writeFreely is the connection's Write, but cheaper if the kernel takes all at once.
func (w *Writer) writeFreely(p []byte) (n int, err error) {
	if !w.alarm.Load().takeBeneath() {
		return 0, net.ErrClosed
	}
	_ = w.raw.Write(func(fd uintptr) bool { // after any failure, the write below fails too
		n, _ = socket.Write(int(fd), p)
		return true
	})
	if n == len(p) {
		return n, nil
	}
	rest, err := w.conn.Write(p[n:])
	return n + rest, err
}

func (w *Writer) releaseLocked() error {
	gathered := w.gathered
	if gathered == nil {
		return nil
	}
	w.gathered = nil
	defer memory.ReturnBuffer(gathered)
	_, err := w.passLocked(gathered.Bytes())
	return err
}

// passLocked sends bytes under the permit, as the client has room for them. After an error it hangs up.
func (w *Writer) passLocked(p []byte) (sent int, err error) {
	stalled := false
	for since := time.Now(); sent < len(p) && err == nil; {
		var n int
		if n, err = w.offerLocked(p[sent:]); n > 0 {
			sent, since = sent+n, time.Now()
			w.group.writes.Add(1)
		} else if err == nil {
			if !stalled && time.Since(since) > windowProbes.Idle/2 {
				stalled = true
				_ = w.conn.SetKeepAliveConfig(windowProbes) // it fails only if the client has left
			}
			time.Sleep(min(max(time.Since(since)/8, leastRoomPoll), mostRoomPoll))
		}
	}
	if stalled {
		_ = w.conn.SetKeepAliveConfig(KeepAlive)
	}
	alarm := w.alarm.Load()
	if alarm != nil && errors.Is(err, ErrWithdrawn) {
		alarm.ring()
	}
	if err != nil && !alarm.hasRung() {
		if state, _ := w.sendState(); state.Queued > 0 { // a reset drops them, but may keep the client from reading the reply's status
			_ = w.conn.SetLinger(0)
		}
		_ = w.Close()
	}
	return sent, err
}

// offerLocked sends as much as the client and the network have room for now, which may be nothing.
func (w *Writer) offerLocked(p []byte) (n int, err error) {
	if w.alarm.Load().hasRung() {
		return 0, net.ErrClosed
	}
	// Unlike Control, Write fails once the connection's deadline has passed.
	if err := w.raw.Write(func(uintptr) bool { return true }); err != nil {
		return 0, err
	}
	state, err := w.sendState()
	if err != nil || state.Room <= 0 {
		return 0, err
	}
	if !w.permit.Use(func(due time.Time) int {
		n, err = w.transmit(p[:min(len(p), state.Room)], due, state.ResendAfter)
		return n
	}) {
		return 0, ErrWithdrawn
	}
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		return 0, nil
	}
	return n, os.NewSyscallError("write", err)
}
