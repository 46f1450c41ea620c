package arrival

import (
	"errors"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/node/port/socket"
	"tidewater/internal/transport/dial"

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
	gaps    dial.Gaps

	records *tlsRecords // nil without TLS

	head     Window    // of the request that is being read or served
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

// take is one read that does not wait.
func (in *inbound) take(fd int, p []byte) (int, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	// net/http reads on while it serves, to see a client leave. Bytes that it took now would lie in its buffer, like
	// those that came with this request, and could not be dated apart from them.
	if in.whole && in.replying && !socket.StateOf(fd).HungUp {
		return 0, unix.EAGAIN
	}
	held := uint64(plainAhead)
	if in.records != nil {
		p, held = p[:in.records.limit(min(len(p), secureRead))], secureAhead
	}
	before, offset := time.Now(), in.read
	n, stamp, err := socket.ReadStamped(fd, p)
	if n > 0 {
		a := in.dateLocked(func() socket.State { return socket.StateOf(fd) }, n, stamp)
		if in.records != nil {
			a.Earliest = in.records.follow(p[:n], a.Earliest)
		}
		in.ahead.note(milestone{offset, a.Earliest}, in.read, held)
		in.noteLocked(a)
	}
	if errors.Is(err, unix.EAGAIN) || n > 0 && n < len(p) {
		in.emptyLocked(before)
	}
	return n, err
}

func (in *inbound) noteEmpty(at time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.emptyLocked(at)
}

func (in *inbound) emptyLocked(at time.Time) {
	if at.After(in.empty) {
		in.empty, in.looked = at, at
	}
}

// dateLocked returns when the first of n bytes that have just been read arrived.
func (in *inbound) dateLocked(askKernel func() socket.State, n int, stamp time.Time) Window {
	now := time.Now() // first, or a pause just after the kernel's answer would be left out
	state := askKernel()
	if in.read >= in.counted.offset && state.Bytes > in.read { // a socket that is never seen empty still has later bytes
		in.emptyLocked(in.counted.after)
		in.counted = milestone{state.Bytes, now}
	}
	a := Window{Earliest: in.empty, Noticed: now}
	if !in.noticed.IsZero() {
		a.Noticed, in.noticed = in.noticed, time.Time{}
	}
	by := now
	if state.Quiet > 0 { // measured from a later moment than now, by as much as has passed
		by = clock.Sooner(now, time.Now().Add(-state.Quiet))
	}
	if stepped := now.Round(0).Sub(in.looked.Round(0)) - now.Sub(in.looked); in.gaps.Believes(stamp, state.Early) && stepped.Abs() < clockSlack {
		by = clock.Sooner(by, now.Add(stamp.Sub(now)))
		if state.Packets == in.packets+1 && !state.HungUp { // the packet that hangs up is not counted, but gives its stamp
			a.Earliest = by
		}
	}
	if in.read += uint64(n); in.read == state.Bytes {
		in.packets = state.Packets
	}
	in.last = clock.Later(in.last, clock.Later(by, a.Earliest))
	a.Latest = clock.Later(clock.Sooner(by, a.Noticed), a.Earliest)
	return a
}

// noteLocked counts bytes that have been read towards a request's head, unless that is whole.
func (in *inbound) noteLocked(a Window) {
	in.suspectLocked(a.Noticed)
	switch {
	case in.serving:
	case in.headRead:
		in.head.Latest = clock.Later(in.head.Latest, a.Latest)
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

// awaitDeclared returns once the connection holds no request that may be a write and has not named its records,
// or that has had declareWithin to do so, or at the limit.
func (in *inbound) awaitDeclared(limit time.Time) {
	in.mu.Lock()
	wait := time.Until(clock.Sooner(in.undeclared.Add(declareWithin), limit))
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
