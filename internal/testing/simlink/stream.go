package simlink

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"os"
	"time"

	"tidewater/internal/testing/netsim"
	"tidewater/internal/transport/link"
)

// stream implements link.Stream.
type stream struct {
	sockets *Sockets
	kernel  *netsim.Stream
	conn    *link.Conn
	dial    *dial // until the handshake has ended
	busy    bool  // Conn.Refill is owed
	closed  bool
}

type dial struct {
	*link.Dial
	timeout *timer
}

func (h host) Dial(addr string, d *link.Dial) (cancel func()) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		failure := h.after(0, func() { d.Failed(err) })
		return func() { failure.Stop() }
	}
	s := &stream{sockets: h.Sockets, kernel: h.kernel.Dial(to, peers), dial: &dial{Dial: d}}
	s.kernel.Owner, s.dial.timeout = s, h.after(link.ConnectTimeout, func() { s.fail(os.ErrDeadlineExceeded) })
	return func() {
		if s.endDial() != nil {
			s.kernel.Close()
		}
	}
}

// endDial returns the dial, unless it has ended before.
func (s *stream) endDial() (d *link.Dial) {
	if s.dial != nil {
		s.dial.timeout.Stop()
		d, s.dial = s.dial.Dial, nil
	}
	return d
}

func (s *stream) fail(cause error) {
	s.kernel.Close()
	s.endDial().Failed(cause)
}

func (s *stream) hear(n netsim.Notice) {
	switch n.Kind {
	case netsim.Connected:
		s.dial.timeout.Reset(link.HandshakeTimeout)
		s.dial.Connected()
	case netsim.Opened:
		s.open()
	case netsim.Record:
		s.receive(n)
	case netsim.Writable:
		s.refill()
	default:
		if s.dial != nil {
			s.fail(n.Err)
		} else {
			s.end(n.Err)
		}
	}
}

func (s *stream) open() {
	peer := link.Peer{Key: s.kernel.PeerKey()}
	if d := s.endDial(); d != nil {
		if err := d.Secured(s, peer); err != nil {
			s.kernel.Close()
			d.Failed(err)
		}
	} else if core := s.sockets.Links; core == nil || core.Accept(s, peer) != nil {
		s.kernel.Close()
	}
}

func (s *stream) receive(n netsim.Notice) {
	s.conn.Arrived(s.sockets.process.Now() - n.Arrived)
	if err := s.conn.Receive(n.Data); err != nil {
		s.end(err)
	} else {
		s.holdIfWanted()
	}
}

// unreadPoll is how often a stream that is left unread looks whether that wait has been cut short.
const unreadPoll = 100 * time.Millisecond

// holdIfWanted leaves the stream unread for as long as the core says.
func (s *stream) holdIfWanted() {
	wait := s.conn.UnreadFor()
	if s.kernel.Hold(wait > 0); wait > 0 {
		s.sockets.after(min(wait, unreadPoll), s.holdIfWanted)
	}
}

func (s *stream) Start(c *link.Conn) { s.conn = c }

func (s *stream) Write(records [][]byte, more bool) (busy bool, err error) {
	_ = s.take(records)
	if s.busy = more || s.kernel.Room() == 0; s.busy && s.kernel.Room() > 0 {
		s.sockets.after(0, s.refill)
	}
	return s.busy, nil
}

// take fails for nothing. The end of a stream is a notice.
func (s *stream) take(records [][]byte) error {
	s.kernel.Write(records...)
	return nil
}

func (s *stream) refill() {
	for s.busy && !s.closed && s.kernel.Room() > 0 {
		s.busy = s.conn.Refill(nil, s.take)
	}
}

func (s *stream) Close() { s.end(io.ErrClosedPipe) }

func (s *stream) end(cause error) {
	if !s.closed {
		s.closed = true
		s.kernel.Close()
		s.sockets.after(0, func() { s.conn.Closed(cause) })
	}
}

func (s *stream) RoundTrip() time.Duration { return s.kernel.RoundTrip() }
func (s *stream) SegmentSize() int         { return netsim.SegmentSize }

func (s *stream) Addrs() (local, remote netip.Addr) {
	return s.kernel.Local().Addr(), s.kernel.Remote().Addr()
}

// KeepAlive holds for all of the process's streams. The core sets them all alike.
func (s *stream) KeepAlive(idle, patience time.Duration) {
	s.sockets.kernel.KeepAlive, s.sockets.kernel.ProbeTimeout = idle, patience
}

func (s *stream) Cipher(string, []byte) (cipher.AEAD, error) { return plain(s.kernel.Serial()), nil }

// plain is a cipher that hides nothing. Its tag names the stream, so that a datagram of any other does not open.
type plain uint32

const tagSize = 16

var errOtherKey = errors.New("the datagram is of another stream")

func (plain) NonceSize() int { return 12 }
func (plain) Overhead() int  { return tagSize }

func (p plain) Seal(dst, _, text, _ []byte) []byte {
	var tag [tagSize]byte
	binary.LittleEndian.PutUint32(tag[:], uint32(p))
	return append(append(dst, text...), tag[:]...)
}

func (p plain) Open(dst, _, sealed, _ []byte) ([]byte, error) {
	end := len(sealed) - tagSize
	if end < 0 || plain(binary.LittleEndian.Uint32(sealed[end:])) != p {
		return nil, errOtherKey
	}
	return append(dst, sealed[:end]...), nil
}
