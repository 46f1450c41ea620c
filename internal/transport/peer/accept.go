package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"tidewater/internal/base/clock"
)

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

// accept installs an incoming connection, unless the pair has a better one.
func (m *Mesh) accept(tcp net.Conn) error {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = tcp.Close() })
	defer keep()
	c, err := m.secure(tcp, tls.Server)
	if err != nil {
		m.refused.Add(1)
		return err
	}
	if c.link == nil {
		m.refused.Add(1)
		return m.refuse(c)
	}
	if err := c.readGreeting(); errors.Is(err, errUnsupported) {
		return errors.Join(err, c.writeGreeting(greeting{})) // so that the dialler knows too
	} else if err != nil {
		return err
	}
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired || !keep() {
		return errRetired
	}
	// The socket has sent only a handshake, so neither write can block.
	if l.declinesLocked(c.peer) {
		m.crossed.Add(1)
		return errors.Join(errDeclined, c.writeGreeting(greeting{}))
	}
	if err := c.writeGreeting(m.nextGreeting()); err != nil {
		return err
	}
	c.socket.endHandshake()
	l.installLocked(c)
	return nil
}

// declinesLocked makes both ends of crossed dials keep the same connection.
//
// A dial that has not greeted can be dropped unseen, so the incoming one wins.
// When both have greeted, the dial of the lower ID wins. The loser's greeting
// may arrive after the winner is installed, and is then known by its older
// ticket. Any other greeting means that the peer has lost the connection that
// we hold, or has restarted, so it replaces ours at once.
func (l *link) declinesLocked(g greeting) bool {
	if l.conn != nil {
		return g.process == l.conn.peer.process && g.ticket < l.conn.peer.ticket
	}
	return l.attempt != nil && l.attempt.greeted && l.mesh.self < l.id
}
