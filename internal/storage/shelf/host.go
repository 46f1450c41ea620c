// Package shelf lets a head read the records that it has handed to its shelves. A shelf is a process that stores
// immutable segments by their digests, and searches them on request. It knows nothing of the log: each request names
// its segments and the exact version of their deletions, so a shelf with an old disk can fail to answer, but cannot
// answer wrongly.
//
// This package has the messages and the head's Client. Package layout has the state that the log keeps, shelver moves
// segments, server is the shelf itself, and shelflink has the sockets.
package shelf

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
)

// Host is the network, the clock and the goroutines of a process that works with shelves. All waiting goes through it,
// with no lock held, so that a simulation can run the same code one step at a time.
type Host interface {
	// Call sends a request, which it does not keep. Unless the call is cancelled first, done is called once, by any
	// goroutine, with a reply that it may keep or with ErrUnreachable. It must not block.
	Call(to *layout.Shelf, lane Lane, request []byte, done func(reply []byte, err error)) (cancel func())
	// Go runs a function beside the caller.
	Go(func())
	NewSignal() Signal
	// Now reads a monotonic clock.
	Now() time.Duration
}

// Signal wakes one waiter. If none is waiting, it wakes the next.
type Signal interface {
	Notify()
	// Wait reports false if the time ran out first.
	Wait(time.Duration) bool
}

// Await waits for a signal however long that takes.
func Await(s Signal) {
	for notified := false; !notified; {
		notified = s.Wait(time.Hour)
	}
}

// Isolated returns a Host on which every call fails at once.
func Isolated() Host { return isolated{ErrUnreachable} }

// IsolatedBy is Isolated with a cause.
func IsolatedBy(cause error) Host { return isolated{fmt.Errorf("%w: %w", ErrUnreachable, cause)} }

type isolated struct{ err error }

func (i isolated) Call(_ *layout.Shelf, _ Lane, _ []byte, done func([]byte, error)) func() {
	done(nil, i.err)
	return func() {}
}
func (isolated) Go(f func())             { f() }
func (isolated) NewSignal() Signal       { return isolated{} }
func (isolated) Now() time.Duration      { return 0 }
func (isolated) Notify()                 {}
func (isolated) Wait(time.Duration) bool { return true }

// Lane is one of the connections to a shelf.
type Lane uint8

// The lanes.
const (
	Quick Lane = iota // searches
	Bulk              // files, which must not hold those up
	Lanes
	// Unhurried is the connection of Quick, for a call that is one of many. It and its reply may each wait
	// for others, so that a busy head sends and gets fewer packets.
	Unhurried
)

const (
	// CallLinger is how often a busy connection sends the calls that are Unhurried.
	CallLinger = 12 * time.Millisecond
	// ReplyLinger is the longest that the reply to one waits for those to the others that are open.
	ReplyLinger = 6 * time.Millisecond
)

// The errors of a call.
var (
	ErrUnreachable = errors.New("it cannot be reached")
	ErrBusy        = errors.New("it is too busy")
	ErrDeposed     = errors.New("it has heard from a later leader of the archive")
	errLacksFile   = errors.New("it lacks the file")
)

// ErrUnavailable means that none of the shelves which have some segment has answered.
var ErrUnavailable = errors.New("some of the archive's records are on shelves that do not answer")

// pollEvery is how often a caller that waits asks whether it should stop.
const pollEvery = 20 * time.Millisecond

// inbox gathers the replies to one goroutine's calls.
type inbox[T any] struct {
	signal  Signal
	mu      sync.Mutex
	arrived []arrival[T]
	// enough is how many answers must have arrived for the goroutine to be woken. Any other reply wakes it at once.
	enough int
}

type arrival[T any] struct {
	call  T
	reply []byte
	err   error
	at    time.Duration
}

func (in *inbox[T]) put(a arrival[T]) {
	in.mu.Lock()
	if in.arrived = append(in.arrived, a); len(a.reply) == 0 || Status(a.reply[0]) != OK {
		in.enough = 0
	}
	wakes := len(in.arrived) >= in.enough
	in.mu.Unlock()
	if wakes {
		in.signal.Notify()
	}
}

// wait returns once so many answers have come, or any other reply, or else after some time. It reports false in the last case.
func (in *inbox[T]) wait(answers int, d time.Duration) bool {
	in.mu.Lock()
	if len(in.arrived) == 0 {
		in.enough = answers
	}
	in.mu.Unlock()
	return in.signal.Wait(d)
}

// take returns what has arrived, and reuses the memory of an earlier result.
func (in *inbox[T]) take(earlier []arrival[T]) []arrival[T] {
	clear(earlier)
	in.mu.Lock()
	defer in.mu.Unlock()
	arrived := in.arrived
	in.arrived, in.enough = earlier[:0], 0
	return arrived
}

// Do sends a request to one shelf, and returns the payload of its reply. It gives up with index.ErrStopped once stop says so.
func Do(host Host, to *layout.Shelf, req *Request, stop func() bool) ([]byte, error) {
	if stop() {
		return nil, index.ErrStopped
	}
	return start(host, to, req)(stop)
}

// start is Do in two parts: it sends the request, and returns what waits for the reply.
func start(host Host, to *layout.Shelf, req *Request) (await func(stop func() bool) ([]byte, error)) {
	const poll = 10 * pollEvery
	in := inbox[struct{}]{signal: host.NewSignal()}
	cancel := host.Call(to, req.Op.Lane(), req.Append(nil), func(reply []byte, err error) { in.put(arrival[struct{}]{reply: reply, err: err}) })
	return func(stop func() bool) ([]byte, error) {
		for began := host.Now(); !in.signal.Wait(poll); {
			if stop() {
				cancel()
				return nil, index.ErrStopped
			}
			if req.Within > 0 && host.Now()-began > req.Within {
				cancel()
				return nil, blame(to, ErrUnreachable)
			}
		}
		got := in.take(nil)[0]
		if got.err == nil {
			got.reply, got.err = payloadOf(got.reply)
		}
		return got.reply, blame(to, got.err)
	}
}
