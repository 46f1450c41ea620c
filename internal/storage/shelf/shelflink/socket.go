package shelflink

import (
	"net"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/base/tuning"
	"tidewater/internal/transport/dial"
)

// socket is the net.Conn under crypto/tls. Its system calls leave Go's monitor asleep. Once the handshake is over its
// Write only collects records, for flush, so a sender can encrypt and write without the risk of waiting.
type socket struct {
	net.Conn
	raw syscall.RawConn

	mu       sync.Mutex // crypto/tls also writes from inside a read
	collects bool
	records  []byte

	// These belong to whoever may flush.
	unsent, spare []byte
}

// longTransfer is how many bytes of one call show that the process has long work, which the monitor must watch.
const longTransfer = 16 << 10

// resendAfter is what a lost packet costs a call. It outlasts the 40 ms for which an acknowledgement may wait for the next call.
const resendAfter = 50 * time.Millisecond

func newSocket(tcp net.Conn) (*socket, error) {
	raw, err := tcp.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { dial.ResendAfter(fd, resendAfter) })
	}
	return &socket{Conn: tcp, raw: raw}, err
}

func (s *socket) endHandshake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collects = true
}

func (s *socket) Read(p []byte) (n int, failure error) {
	if err := s.raw.Read(func(fd uintptr) bool {
		n, _, _, failure = dial.ReadNow(fd, p)
		return n > 0 || failure != nil
	}); err != nil {
		return 0, err
	}
	if n >= longTransfer {
		tuning.WakeMonitor()
	}
	return n, failure
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.collects {
		return s.Conn.Write(p)
	}
	if len(s.records) > 2*keptBuffer { // a peer that asks for new keys, and never for a reply
		return 0, net.ErrClosed
	}
	s.records = append(s.records, p...)
	return len(p), nil
}

// flush writes the records that have been collected, and reports whether all have gone. Unless it waits, some may be left for the next call.
func (s *socket) flush(waits bool) (all bool, failure error) {
	for {
		if len(s.unsent) == 0 {
			s.mu.Lock()
			s.unsent, s.spare, s.records = s.records, s.records, s.spare[:0]
			s.mu.Unlock()
		}
		if len(s.unsent) == 0 {
			return true, nil
		}
		if err := s.raw.Write(func(fd uintptr) bool {
			var n int
			n, failure = dial.WriteNow(fd, s.unsent)
			s.unsent = s.unsent[n:]
			return n > 0 || failure != nil || !waits
		}); err != nil {
			return false, err
		}
		if failure != nil || !waits && len(s.unsent) > 0 {
			return false, failure
		}
	}
}
