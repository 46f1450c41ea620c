package peer

import (
	"bytes"
	"errors"
	"runtime"
	"time"

	"tidewater/internal/transport/dial"
	"tidewater/internal/transport/link"
)

// errUnread ends a drain that has left data in the socket.
var errUnread = errors.New("the peer is over its budget")

// unreadPoll is how often a stream that is left unread looks whether that wait has been cut short.
const unreadPoll = 50 * time.Millisecond

// Start starts the watcher: the goroutine that waits for the socket to be
// readable, until it fails or is given up. That goroutine is a new one and
// allocates nothing, so it keeps the smallest stack.
//
// It stays inside one call of RawConn.Read. Each new call would forget the
// poller's readiness, and so need a read that finds nothing before it could wait.
func (s *stream) Start(c *link.Conn) {
	s.conn = c
	var failure error
	readable := func(fd uintptr) bool {
		for failure = errUnread; errors.Is(failure, errUnread); {
			awaitReading(c) // it holds no reader meanwhile, so it delays no other link
			failure = s.mesh.readers.drain(s, fd)
		}
		return failure != nil
	}
	s.mesh.tasks.Go(func() {
		err := s.socket.raw.Read(readable)
		s.finish(failure, err)
	})
}

func awaitReading(c *link.Conn) {
	for wait := c.UnreadFor(); wait > 0; wait = c.UnreadFor() {
		time.Sleep(min(wait, unreadPoll))
	}
}

func (s *stream) finish(failure, pollErr error) {
	s.conn.Closed(errors.Join(failure, pollErr))
	_ = s.socket.Close()
}

// drain handles all that has arrived. In between, the socket holds only a
// record that was cut short.
func (s *stream) drain(r *reader) error {
	socket := s.socket
	if err := s.handleRecords(r); err != nil { // those that came with the handshake
		return err
	}
	for {
		held := copy(r.raw[:], socket.unread)
		n, more, arrived, err := dial.ReadNow(r.fd, r.raw[held:])
		if err != nil {
			return err
		}
		if arrived != 0 {
			s.conn.Arrived(socket.readableFor(r.fd, arrived))
		}
		socket.unread = r.raw[:held+n]
		if err := s.handleRecords(r); err != nil {
			return err
		}
		if !more {
			socket.unread = detach(socket.unread)
			return nil
		}
		if s.conn.UnreadFor() > 0 {
			socket.unread = detach(socket.unread)
			return errUnread
		}
		if held+n == len(r.raw) {
			runtime.Gosched() // a flood must not keep other links waiting
		}
	}
}

// waitedSince takes a timestamp of the kernel, in microseconds since 1970.
func waitedSince(timestamp int64) time.Duration { return time.Since(time.UnixMicro(timestamp)) }

// trifle is a wait too short to be worth a question to the kernel.
const trifle = time.Millisecond

// readableFor returns for how long the data that has just been read, with some timestamp, has waited for this process.
func (s *socket) readableFor(fd uintptr, timestamp int64) time.Duration {
	waited := waitedSince(timestamp)
	if waited <= trifle {
		return waited
	}
	if early, quiet := kernelArrivals(fd); !s.gaps.Believes(time.UnixMicro(timestamp), early) {
		return min(waited, quiet)
	}
	return waited
}

// detach copies b. Unlike a clone, it lets go of the array when b is empty.
func detach(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return bytes.Clone(b)
}

func (s *stream) handleRecords(r *reader) error {
	for {
		if whole, err := s.socket.nextRecord(); !whole {
			return err
		}
		n, err := s.tls.Read(r.plain[:])
		if err != nil {
			return err
		}
		if err := s.conn.Receive(r.plain[:n]); err != nil {
			return err
		}
	}
}
