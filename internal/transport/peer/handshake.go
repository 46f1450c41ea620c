package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/mtls"
)

// A connection that has waited for staleAfter is not worth a handshake, since its dialler would give up before the end.
// An acceptor with a long queue would otherwise work only for those.
const staleAfter = link.HandshakeTimeout * 3 / 4

var errStale = errors.New("it has waited too long to be accepted")

// newTLSConfig serves both ends. Any key passes, and the core then looks it up in the roster.
func newTLSConfig(key ed25519.PrivateKey, r *roster.Roster) (*tls.Config, error) {
	alliance := r.Alliance()
	protocol := func(n int) string { return fmt.Sprintf("tidewater/%d/%x", n, alliance[:8]) }
	// Protocol 2 is that of releases which negotiate no version. It is offered only to recognise them.
	config, err := mtls.Config(key, protocol(3), func(ed25519.PublicKey) bool { return true }, protocol(2))
	if err != nil {
		return nil, err
	}
	// The default hybrid exchange costs a third more CPU, and its larger
	// messages would stay in every link's buffers.
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	config.DynamicRecordSizingDisabled = true // a write is exactly one record
	return config, nil
}

func (m *Mesh) dial(ctx context.Context, addr string, d *link.Dial) error {
	select {
	case <-m.alone:
	case <-ctx.Done():
		return ctx.Err()
	}
	leave, ok := m.dials.enter(ctx)
	if !ok {
		return ctx.Err()
	}
	defer leave()
	d.Leaving()
	tcp, err := m.dialer.Dial(ctx, addr)
	if err != nil {
		return err
	}
	d.Connected()
	s, peer, err := m.secure(ctx, tcp, tls.Client)
	if err != nil {
		err = fmt.Errorf("handshake with %s: %w", addr, err)
	} else {
		err = d.Secured(s, peer)
	}
	if err != nil {
		_ = tcp.Close()
	}
	return err
}

func (m *Mesh) acceptAll() {
	for {
		tcp, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely
			m.cfg.Log.Warn("cannot accept a peer's connection", "cause", err)
			clock.Sleep(m.ctx, time.Second)
			continue
		}
		leave, ok := m.accepts.enter(m.ctx)
		if !ok {
			_ = tcp.Close()
			return
		}
		m.tasks.Go(func() {
			defer leave()
			if err := m.accept(tcp); err != nil {
				_ = tcp.Close()
				m.cfg.Log.Debug("connection not accepted", "from", tcp.RemoteAddr(), "cause", err)
			}
		})
	}
}

func (m *Mesh) accept(tcp net.Conn) error {
	if waitedInBacklog(tcp) > staleAfter {
		return errStale
	}
	s, peer, err := m.secure(m.ctx, tcp, tls.Server)
	if err != nil {
		m.failedAccepts.Add(1)
		return err
	}
	return m.Accept(s, peer)
}

// waitedInBacklog returns for how long nothing has come on a connection that was just accepted, or zero if the system does not say.
func waitedInBacklog(tcp net.Conn) (quiet time.Duration) {
	if raw, err := tcp.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, quiet = kernelArrivals(fd) })
	}
	return quiet
}

// secure runs the TLS handshake, as tls.Client or tls.Server.
func (m *Mesh) secure(ctx context.Context, tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (*stream, link.Peer, error) {
	raw, err := newSocket(tcp)
	if err != nil {
		return nil, link.Peer{}, err
	}
	ctx, cancel := m.handshakeContext(ctx)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = tcp.Close() })
	s := &stream{socket: raw, mesh: m, tls: side(raw, m.tls)}
	raw.turn = m.turn
	raw.turn.take()
	err = s.tls.Handshake()
	raw.turn.leave()
	if raw.turn = nil; !keep() || err != nil {
		return nil, link.Peer{}, errors.Join(context.Cause(ctx), err)
	}
	raw.endHandshake()
	return s, m.peerOf(s.tls), nil
}

func (m *Mesh) peerOf(conn *tls.Conn) link.Peer {
	state := conn.ConnectionState()
	defer clear(state.PeerCertificates) // the connection shares the list, and would keep 2 KB of pointers for the collector to follow
	return link.Peer{Key: mtls.Key(state), Unsupported: state.NegotiatedProtocol != m.tls.NextProtos[0]}
}
