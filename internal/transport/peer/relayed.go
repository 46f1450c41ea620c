package peer

import (
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/tls"
	"fmt"

	"tidewater/internal/transport/link"
)

func (h host) Secure(c *link.Circuit, d *link.Dial) {
	m := h.mesh
	switch {
	case c.Service() == link.LinkService:
		m.tasks.Go(func() {
			if err := m.secureCircuit(c, d); err != nil {
				if c.Close(); d != nil {
					d.Failed(fmt.Errorf("handshake through a relay: %w", err))
				}
			}
		})
	case m.cfg.AcceptCircuit != nil:
		m.tasks.Go(func() { m.cfg.AcceptCircuit(newCircuitConn(c)) })
	default:
		c.Close()
	}
}

func (m *Mesh) secureCircuit(c *link.Circuit, d *link.Dial) error {
	side, secured := tls.Server, m.Accept
	if d != nil {
		side, secured = tls.Client, d.Secured
	}
	ctx, cancel := m.handshakeContext(m.ctx)
	defer cancel()
	leave, ok := m.accepts.enter(ctx) // also as the caller, since the other end is waiting already
	if !ok {
		return context.Cause(ctx)
	}
	defer leave()
	s := &relayedStream{Circuit: c, mesh: m, raw: newCircuitConn(c)}
	s.tls = side(s.raw, m.tls)
	if err := s.tls.HandshakeContext(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	peer := m.peerOf(s.tls)
	peer.Circuit = c
	return secured(s, peer)
}

// relayedStream implements link.Stream over a circuit.
type relayedStream struct {
	*link.Circuit
	mesh *Mesh
	raw  *circuitConn
	tls  *tls.Conn
	conn *link.Conn
}

func (s *relayedStream) Start(c *link.Conn) {
	s.conn = c
	s.mesh.tasks.Go(func() { c.Closed(s.read()) })
}

// read passes on records until one fails. A read of crypto/tls never joins two, and those that are longer than a frame may be split.
func (s *relayedStream) read() error {
	record := make([]byte, link.MaxFrame)
	for {
		awaitReading(s.conn)
		n, err := s.tls.Read(record)
		if err != nil {
			return err
		}
		s.mesh.readers.lent <- struct{}{}
		err = s.conn.Receive(record[:n])
		if <-s.mesh.readers.lent; err != nil {
			return err
		}
	}
}

func (s *relayedStream) Write(records [][]byte, more bool) (busy bool, err error) {
	if err := s.take(records); err != nil {
		return false, err
	}
	if unsent, _ := s.Unsent(); unsent == 0 && !more {
		return false, nil
	}
	s.mesh.tasks.Go(func() {
		for s.conn.Refill(s.raw.drain(), s.take) {
		}
	})
	return true, nil
}

func (s *relayedStream) take(records [][]byte) error {
	for _, record := range records {
		if _, err := s.tls.Write(record); err != nil {
			return err
		}
	}
	return nil
}

func (s *relayedStream) Cipher(label string, context []byte) (cipher.AEAD, error) {
	return exportCipher(s.tls, label, context)
}
