package peer

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/transport/dial"
	"tidewater/internal/transport/link"
)

const (
	recordHeader = 5
	maxRecord    = recordHeader + link.MaxRecord + 256 // RFC 8446, section 5.2

)

// socket is the net.Conn under crypto/tls. During the handshake it blocks like
// any other. After that it does no I/O of its own: Read hands over the one
// record that the watcher has cut, and Write collects records for the sender.
// So crypto/tls never waits, and never buffers more than a record.
type socket struct {
	net.Conn
	raw         syscall.RawConn
	handshaking bool
	turn        *turn // Mesh.turn, while this handshake takes turns; it is given up to wait for the peer

	unread []byte // arrived, and not yet cut into records
	record []byte // what is left of the record being read
	gaps   dial.Gaps
	// encrypted is where the next Write appends, and that Write clears it. crypto/tls also writes from inside a read, to
	// send an alert or a key update. That then fails, or takes the place of a record whose own Write fails.
	encrypted atomic.Pointer[[]byte]

	// The argument and results of write, which is made once to spare each Send an allocation.
	write    func(fd uintptr) bool
	unsent   []byte
	mustWait bool
	writeErr error

	// Used only inside calls that the core makes, which never overlap; see roundtrip.go.
	measured    time.Time
	resendLimit time.Duration
}

func newSocket(tcp net.Conn) (*socket, error) {
	raw, err := tcp.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: tcp, raw: raw, handshaking: true}
	s.write = func(fd uintptr) bool {
		var n int
		n, s.writeErr = dial.WriteNow(fd, s.unsent)
		s.unsent = s.unsent[n:]
		return !s.mustWait || n > 0 || s.writeErr != nil
	}
	return s, raw.Control(tune)
}

func (s *socket) endHandshake() { s.handshaking, s.unread = false, detach(s.unread) }

// nextRecord makes the next record the current one, if all of it has arrived.
func (s *socket) nextRecord() (whole bool, err error) {
	if len(s.unread) < recordHeader {
		return false, nil
	}
	size := recordHeader + int(binary.BigEndian.Uint16(s.unread[3:]))
	if size > maxRecord {
		return false, link.ErrBadFrame
	}
	if len(s.unread) < size {
		return false, nil
	}
	s.record, s.unread = s.unread[:size], s.unread[size:]
	return true, nil
}

func (s *socket) Read(p []byte) (int, error) {
	for len(s.record) == 0 {
		if !s.handshaking { // the record held no frame
			return 0, link.ErrBadFrame
		}
		if err := s.awaitRecord(); err != nil {
			return 0, err
		}
	}
	n := copy(p, s.record)
	if s.record = s.record[n:]; len(s.record) == 0 {
		s.record = nil
	}
	return n, nil
}

func (s *socket) awaitRecord() error {
	if whole, err := s.nextRecord(); whole || err != nil {
		return err
	}
	if s.turn != nil {
		s.turn.leave()
		defer s.turn.take()
	}
	held := len(s.unread)
	s.unread = slices.Grow(s.unread, 1024)
	var n int
	var failure error
	err := s.raw.Read(func(fd uintptr) bool {
		n, _, _, failure = dial.ReadNow(fd, s.unread[held:cap(s.unread)])
		return n > 0 || failure != nil
	})
	s.unread = s.unread[:held+n]
	return errors.Join(err, failure)
}

func (s *socket) Write(p []byte) (int, error) {
	switch to := s.encrypted.Swap(nil); {
	case to != nil:
		*to = append(*to, p...)
		return len(p), nil
	case s.handshaking:
		return len(p), s.writeAll(p)
	}
	return 0, io.ErrClosedPipe // an alert or a key update, and either ends the connection
}

// tryWrite writes what the kernel takes at once. Writes must not overlap.
func (s *socket) tryWrite(p []byte) (int, error) { return s.writeOnce(p, false) }

func (s *socket) writeAll(p []byte) error {
	for len(p) > 0 {
		n, err := s.writeOnce(p, true)
		if err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

func (s *socket) writeOnce(p []byte, mustWait bool) (int, error) {
	s.unsent, s.mustWait = p, mustWait
	err := s.raw.Write(s.write)
	n := len(p) - len(s.unsent)
	s.unsent = nil
	if err == nil {
		err = s.writeErr
	}
	return n, err
}
