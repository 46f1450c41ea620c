package peer

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"tidewater/internal/transport/mtls"
)

const (
	connectTimeout = 4 * time.Second
	// handshakeTimeout is long because giving up on a busy peer only wastes the work done.
	handshakeTimeout = 10 * time.Second
)

// newTLSConfig serves both ends. Any key passes, and secure then looks it up in the roster.
func (m *Mesh) newTLSConfig() (*tls.Config, error) {
	alliance := m.cfg.Chain.Current().Alliance()
	protocol := func(n int) string { return fmt.Sprintf("tidewater/%d/%x", n, alliance[:8]) }
	// Protocol 2 is that of releases which negotiate no version. It is offered only to recognise them.
	config, err := mtls.Config(m.cfg.Key, protocol(3), func(ed25519.PublicKey) bool { return true }, protocol(2))
	if err != nil {
		return nil, err
	}
	// The default hybrid exchange costs a third more CPU, and its larger
	// messages would stay in every link's buffers.
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	config.DynamicRecordSizingDisabled = true // a frame is exactly one record
	return config, nil
}

// identify returns the link to the node or mirror with this key, or nil.
func (m *Mesh) identify(key ed25519.PublicKey) *link {
	t := m.table.Load()
	if id, ok := t.roster.MachineOf(key); ok {
		return t.links[id.Index()]
	}
	return nil
}

// conn is one connection of a link.
type conn struct {
	link    *link
	socket  *socket
	tls     *tls.Conn
	speaks  versions
	peer    greeting
	dialled bool // by this end

	// Guarded by link.mu.
	flushing  bool       // a goroutine is writing the backlog, so Send must join it
	sends     uint8      // counts towards the next reading of the round trip
	cause     error      // why the link gave it up
	exchanges *exchanges // nil before the first, and once it is given up

	partial *assembly // used only by the watcher; nil between messages
}

// secure runs the TLS handshake, as tls.Client or tls.Server. The link is nil unless the peer is a member.
func (m *Mesh) secure(tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (*conn, error) {
	s, err := newSocket(tcp)
	if err != nil {
		return nil, err
	}
	c := &conn{socket: s, tls: side(s, m.tls), speaks: m.speaks}
	s.turn = m.turn
	s.turn.take()
	err = c.tls.Handshake()
	s.turn.leave()
	if s.turn = nil; err != nil {
		return nil, err
	}
	state := c.tls.ConnectionState()
	c.link = m.identify(mtls.Key(state))
	if state.NegotiatedProtocol != m.tls.NextProtos[0] {
		return nil, c.agree(0)
	}
	return c, nil
}
