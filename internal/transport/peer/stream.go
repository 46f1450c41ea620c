package peer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewater/internal/transport/link"
)

// stream implements link.Stream. A watcher reads it (watch.go), and while it is busy a flusher writes it.
type stream struct {
	socket *socket
	mesh   *Mesh
	tls    *tls.Conn
	conn   *link.Conn
}

// encrypted holds the TLS records of one write.
var encrypted = sync.Pool{New: func() any { return new([]byte) }}

// Write is one system call on the caller's goroutine. Whatever that leaves is handed to a flusher.
func (s *stream) Write(records [][]byte, more bool) (busy bool, err error) {
	b, written := encrypted.Get().(*[]byte), 0
	if err = s.encrypt(b, records); err == nil && len(*b) > 0 {
		written, err = s.socket.tryWrite(*b)
	}
	if err != nil || written == len(*b) && !more {
		encrypted.Put(b)
		return false, err
	}
	s.mesh.tasks.Go(func() { s.flush(b, written) })
	return true, nil
}

// flush writes the rest of b, and then all that the core has. It lives only until the link has caught up.
func (s *stream) flush(b *[]byte, written int) {
	defer encrypted.Put(b)
	take := func(records [][]byte) error { return s.encrypt(b, records) }
	for s.conn.Refill(s.socket.writeAll((*b)[written:]), take) {
		written = 0
	}
}

// encrypt replaces the contents of b.
func (s *stream) encrypt(b *[]byte, records [][]byte) error {
	s.socket.followRoundTrip()
	*b = slices.Grow((*b)[:0], len(records)*(link.MaxFrame+link.RecordOverhead))
	for _, record := range records {
		s.socket.encrypted.Store(b)
		if _, err := s.tls.Write(record); err != nil {
			s.socket.encrypted.Store(nil)
			return err
		}
	}
	return nil
}

// Close makes the watcher and the flusher return. It does not wait for them, so a handler may call it. The watcher closes the socket.
func (s *stream) Close() { _ = s.socket.SetDeadline(time.Unix(1, 0)) }

func (s *stream) RoundTrip() time.Duration { return s.socket.RoundTrip() }
func (s *stream) SegmentSize() int         { return s.socket.SegmentSize() }

func (s *stream) Addrs() (local, remote netip.Addr) {
	return s.socket.LocalAddr().(*net.TCPAddr).AddrPort().Addr(), s.socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
}

// KeepAlive does nothing on a mesh that listens on loopback, and so sends no probes.
func (s *stream) KeepAlive(idle, patience time.Duration) {
	tcp, isTCP := s.socket.Conn.(*net.TCPConn)
	if probes := s.mesh.dialer.TCP.KeepAliveConfig; probes.Enable && isTCP {
		probes.Idle, probes.Interval = idle, patience
		_ = tcp.SetKeepAliveConfig(probes) // fails only once closed
	}
}

func (s *stream) Cipher(label string, context []byte) (cipher.AEAD, error) {
	return exportCipher(s.tls, label, context)
}

func exportCipher(conn *tls.Conn, label string, context []byte) (cipher.AEAD, error) {
	state := conn.ConnectionState()
	key, err := state.ExportKeyingMaterial(label, context, 16)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
