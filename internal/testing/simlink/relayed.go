package simlink

import (
	"bytes"
	"crypto/cipher"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/testing/netsim"
	"tidewater/internal/transport/link"
)

// relayedStream implements link.Stream over a circuit. It sends as many bytes as TLS would, and hides nothing.
// A record is its length as a little-endian u16, padding, and its data. Each flight of the handshake is one, and begins with its sender's key.
type relayedStream struct {
	*link.Circuit
	sockets *Sockets
	dial    *link.Dial // nil at the acceptor
	conn    *link.Conn // nil until the handshake has ended
	timeout *timer

	flights int // sent and received so far
	peer    ed25519.PublicKey
	secret  uint64 // a hash of the flights
	unread  []byte

	woken, busy, closed bool
}

func (h host) Secure(c *link.Circuit, d *link.Dial) {
	if c.Service() != link.LinkService {
		c.Close()
		return
	}
	s := &relayedStream{Circuit: c, sockets: h.Sockets, dial: d}
	s.timeout = h.after(link.HandshakeTimeout, func() { s.end(os.ErrDeadlineExceeded) })
	if c.Notify(s.wake); d != nil {
		s.sendFlight()
	}
	s.wake()
}

func (s *relayedStream) wake() {
	if !s.woken {
		s.woken = true
		s.sockets.after(0, s.step)
	}
}

func (s *relayedStream) step() {
	for s.woken = false; s.busy && !s.closed && s.drained(); {
		s.busy = s.conn.Refill(nil, s.take)
	}
	for !s.closed {
		if s.conn != nil && s.conn.UnreadFor() > 0 {
			s.woken = true
			s.sockets.after(unreadPoll, s.step)
			return
		}
		record, err := s.next()
		if err == nil && record == nil {
			return
		}
		if err == nil {
			err = s.receive(record)
		}
		if err != nil {
			s.end(err)
		}
	}
}

// next returns nil until a whole record has come.
func (s *relayedStream) next() (record []byte, err error) {
	for {
		held, size := len(s.unread), link.RecordOverhead
		if held >= size {
			size += int(binary.LittleEndian.Uint16(s.unread))
		}
		if held == size {
			record, s.unread = s.unread[link.RecordOverhead:], nil
			return record, nil
		}
		s.unread = slices.Grow(s.unread, size-held)
		n, err := s.Read(s.unread[held:size])
		if s.unread = s.unread[:held+n]; n == 0 {
			return nil, err
		}
	}
}

func (s *relayedStream) receive(record []byte) error {
	if s.conn != nil {
		return s.conn.Receive(record)
	}
	s.peer = bytes.Clone(record[:ed25519.PublicKeySize])
	if s.noteFlight(record); s.flights < len(netsim.Flights) {
		s.sendFlight()
	}
	if s.flights < len(netsim.Flights) {
		return nil
	}
	s.timeout.Stop()
	peer := link.Peer{Key: s.peer, Circuit: s.Circuit}
	if s.dial != nil {
		return s.dial.Secured(s, peer)
	}
	return s.sockets.Links.Accept(s, peer)
}

func (s *relayedStream) sendFlight() {
	flight := make([]byte, netsim.Flights[s.flights]-link.RecordOverhead)
	binary.LittleEndian.PutUint64(flight[copy(flight, s.sockets.kernel.Key):], uint64(s.sockets.process.Now()))
	s.noteFlight(flight)
	_ = s.take([][]byte{flight}) // a read reports the end too
}

func (s *relayedStream) noteFlight(flight []byte) {
	s.flights, s.secret = s.flights+1, xxh3.HashSeed(flight, s.secret)
}

func (s *relayedStream) drained() bool {
	unsent, _ := s.Unsent()
	return unsent == 0
}

func (s *relayedStream) Start(c *link.Conn) { s.conn = c }

func (s *relayedStream) Write(records [][]byte, more bool) (busy bool, err error) {
	err = s.take(records)
	if s.busy = err == nil && (more || !s.drained()); s.busy {
		s.wake()
	}
	return s.busy, err
}

func (s *relayedStream) take(records [][]byte) (err error) {
	for _, record := range records {
		head := make([]byte, link.RecordOverhead, link.RecordOverhead+len(record))
		binary.LittleEndian.PutUint16(head, uint16(len(record)))
		_, err = s.Circuit.Write(append(head, record...))
	}
	return err
}

func (s *relayedStream) Close() { s.end(io.ErrClosedPipe) }

func (s *relayedStream) end(cause error) {
	if s.closed {
		return
	}
	s.closed = true
	s.timeout.Stop()
	s.Circuit.Close()
	s.sockets.after(0, func() {
		if s.conn != nil {
			s.conn.Closed(cause)
		} else if s.dial != nil {
			s.dial.Failed(cause)
		}
	})
}

func (s *relayedStream) Cipher(string, []byte) (cipher.AEAD, error) { return plain(s.secret), nil }
