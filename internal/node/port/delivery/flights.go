package delivery

import (
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/tuning"
	"tidewater/internal/node/port/socket"
	"tidewater/internal/node/port/warden"
)

const (
	// A wait for a client's acknowledgement looks again after twice as long each time, within these bounds.
	leastDeliveryPoll, mostDeliveryPoll = 2 * time.Millisecond, 100 * time.Millisecond
	// ackDelay is a little longer than Linux may put off an acknowledgement. Each look before then would wake the process for nothing.
	ackDelay = 50 * time.Millisecond
	// resetAhead is how long before records are due their connection is reset. It covers late timers, and the last packet's way.
	resetAhead = 500 * time.Millisecond
	// longestQueue is how long records may be unacknowledged before no more are sent. TCP alone would fill
	// the queues of a slow link until records took longer to cross it than they are held.
	longestQueue = time.Second
	// flightSpan is the time within which writes count as one flight.
	flightSpan = 50 * time.Millisecond
)

// outbound tracks the records that were written to a connection until the client's machine acknowledges them. Until then
// the kernel may send them again. Each write is due by a time, after which its records may be deleted. Four things end it by then:
//
//   - A process that runs resets the connection (settleLocked).
//   - The Warden resets it for a process that is paused.
//   - The kernel resets it if both are paused, by a limit on retransmission.
//   - The kernel resets it when the process dies, since it is set not to linger.
//
// All hold only while records are unacknowledged, so a client may stop reading for as long as it likes.
type outbound struct {
	far     bool         // the client is on another machine
	written atomic.Int64 // bytes, counted once the kernel has them

	mu        sync.Mutex
	flights   []flight  // unacknowledged, oldest first
	delivered int64     // bytes, at least
	recordEnd int64     // the bytes up to the last that was part of a record
	lastDue   time.Time // of any flight
	watched   time.Time // the due time that the Warden has, or zero
	serial    uint64    // by which the Warden knows the connection
	followers int
	closed    bool // by the server. The socket stays open while there are followers.
}

// flight is bytes with records that were written at about one time.
type flight struct {
	end       int64 // of the connection's bytes
	sent, due time.Time
}

// Warden serves all connections of this process. It is nil, or set before the first.
var Warden *warden.Warden

var serials atomic.Uint64

// watchLocked tells the Warden when the first flight is due, if that has changed. next is that of one about to leave, or zero.
func (out *outbound) watchLocked(fd int, next time.Time) {
	for _, f := range out.flights {
		if next.IsZero() || f.due.Before(next) {
			next = f.due
		}
	}
	switch {
	case Warden == nil || next.Equal(out.watched):
	case next.IsZero():
		Warden.Forget(out.serial)
	default:
		if out.serial == 0 {
			out.serial = serials.Add(1)
		}
		Warden.Watch(out.serial, fd, next.Add(-resetAhead))
	}
	out.watched = next
}

// closeLocked closes the socket. With flights that is a reset, which cannot wait for the Warden to close its copy.
func (w *Writer) closeLocked() error {
	if len(w.out.flights) > 0 {
		w.out.flights = nil
		w.group.inFlight.Add(-1)
		_ = w.raw.Control(func(fd uintptr) { socket.Reset(int(fd)) })
		w.out.watchLocked(-1, time.Time{})
	}
	return w.conn.Close()
}

func isFar(conn *net.TCPConn) bool {
	local, _ := conn.LocalAddr().(*net.TCPAddr)
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	return local == nil || remote == nil || !local.IP.Equal(remote.IP)
}

// Follow keeps the socket open until Unfollow, so that Await can be called. It reports false, and does nothing, for a client on this machine.
func (w *Writer) Follow() bool {
	if !w.out.far {
		return false
	}
	w.out.mu.Lock()
	defer w.out.mu.Unlock()
	w.out.followers++
	return true
}

// Unfollow does not wait. It ends a Follow once the records written so far are delivered, as Await means that, since
// closing the socket sooner would reset it. Just before that, another goroutine calls delivered, unless it is nil.
func (w *Writer) Unfollow(delivered func()) {
	w.out.mu.Lock()
	end, due, wait := w.out.recordEnd, w.out.lastDue, ackDelay
	w.out.mu.Unlock()
	if w.hasDelivered(end) {
		if wait = 0; delivered == nil {
			w.dropFollower()
			return
		}
	}
	finish := func() {
		if w.await(end, due, nil); delivered != nil {
			delivered()
		}
		w.dropFollower()
	}
	tuning.AfterAbout(wait, func() { go finish() })
}

func (w *Writer) dropFollower() {
	w.out.mu.Lock()
	defer w.out.mu.Unlock()
	if w.out.followers--; w.out.followers == 0 && w.out.closed {
		_ = w.closeLocked()
	}
}

// Close leaves a socket that is followed open, though both ends see it as closed.
func (w *Writer) Close() error {
	w.out.mu.Lock()
	defer w.out.mu.Unlock()
	if w.out.closed = true; w.out.followers == 0 {
		return w.closeLocked()
	}
	_, _ = w.conn.CloseWrite(), w.conn.CloseRead() // each fails only if the client has left
	return nil
}

// sendState returns the kernel's state, with no room while earlier records are slow to arrive.
func (w *Writer) sendState() (socket.SendState, error) {
	w.out.mu.Lock()
	defer w.out.mu.Unlock()
	state, err := w.settleLocked()
	if !w.windowKnown {
		state.Room = math.MaxInt
	}
	if len(w.out.flights) > 0 && time.Since(w.out.flights[0].sent) > longestQueue {
		state.Room = 0
	}
	return state, err
}

// transmit gives the kernel as many bytes of records as it takes at once. They must arrive by a time or never.
func (w *Writer) transmit(p []byte, due time.Time, resendAfter time.Duration) (n int, err error) {
	out := &w.out
	out.mu.Lock()
	defer out.mu.Unlock()
	now := time.Now()
	err = net.ErrClosed
	overtaken := false
	_ = w.raw.Control(func(fd uintptr) {
		if out.far {
			// The kernel counts from its first retransmission, which follows a probe and a timeout.
			socket.LimitSending(int(fd), out.patienceLocked(due.Sub(now))-resetAhead-2*resendAfter)
			out.watchLocked(int(fd), due)
		}
		if overtaken = !w.alarm.Load().takeBeneath(); overtaken {
			out.watchLocked(int(fd), time.Time{})
		} else {
			n, err = socket.Write(int(fd), p)
		}
	})
	if overtaken {
		return 0, err
	}
	if end := out.written.Add(int64(n)); out.far {
		if len(out.flights) == 0 {
			w.group.inFlight.Add(1)
		}
		out.addLocked(flight{end, now, due})
	}
	return n, err
}

// patienceLocked returns the least time that any flight was given, counting a new one.
func (out *outbound) patienceLocked(least time.Duration) time.Duration {
	for _, f := range out.flights {
		least = min(least, f.due.Sub(f.sent))
	}
	return least
}

func (out *outbound) addLocked(f flight) {
	out.recordEnd, out.lastDue = f.end, clock.Later(out.lastDue, f.due)
	if last := len(out.flights) - 1; last >= 0 && f.sent.Sub(out.flights[last].sent) < flightSpan {
		out.flights[last].end, out.flights[last].due = f.end, clock.Sooner(out.flights[last].due, f.due)
		return
	}
	out.flights = append(out.flights, f)
}

// settleLocked forgets the flights that have been acknowledged, and resets the connection if another is about to be due.
func (w *Writer) settleLocked() (state socket.SendState, err error) {
	out := &w.out
	written, flying := out.written.Load(), len(out.flights) > 0
	err = w.raw.Control(func(fd uintptr) {
		state = socket.SendStateOf(int(fd))
		out.delivered = max(out.delivered, written-int64(state.Queued))
		out.flights = slices.DeleteFunc(out.flights, func(f flight) bool { return f.end <= out.delivered })
		if flying && len(out.flights) == 0 {
			socket.UnlimitSending(int(fd))
			w.group.inFlight.Add(-1)
		}
		out.watchLocked(int(fd), time.Time{})
	})
	overdue := slices.ContainsFunc(out.flights, func(f flight) bool { return time.Until(f.due) < resetAhead })
	// A broken socket will acknowledge no more, and many clients that give up must not use up the files.
	if err != nil || overdue || state.Broken && out.closed {
		_, err = w.closeLocked(), net.ErrClosed
	}
	return state, err
}

// Await returns once the client's machine has acknowledged the records written so far, or they are due and will
// not be sent again. It also returns once moot is closed, which may be nil.
func (w *Writer) Await(moot <-chan struct{}) {
	w.out.mu.Lock()
	end, due := w.out.recordEnd, w.out.lastDue
	w.out.mu.Unlock()
	w.await(end, due, moot)
}

func (w *Writer) await(end int64, due time.Time, moot <-chan struct{}) {
	for pause := leastDeliveryPoll; ; pause = min(2*pause, mostDeliveryPoll) {
		if left := time.Until(due); w.hasDelivered(end) || left <= 0 {
			return
		}
		select {
		case <-time.After(pause):
		case <-moot:
			return
		}
	}
}

func (w *Writer) hasDelivered(end int64) bool {
	w.out.mu.Lock()
	defer w.out.mu.Unlock()
	if len(w.out.flights) > 0 {
		_, _ = w.settleLocked() // a closed socket delivers no more
	}
	return w.out.delivered >= end
}
