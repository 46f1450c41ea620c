package peer

import (
	"context"
	"crypto/tls"
	"errors"

	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/mtls"
)

// Part is for a node that has stored its own removal, and so has no links. It dials a member, whose refusal (catchup.go)
// carries body there and the version of the member's roster back. The member takes body only if that roster has the removal.
// The version is 0 from a release that tells none.
func (m *Mesh) Part(ctx context.Context, to *roster.Member, body []byte) (version uint64, err error) {
	tcp, err := m.dialer.Dial(ctx, to.Addr())
	if err != nil {
		return 0, err
	}
	defer tcp.Close()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = tcp.Close() })()
	c, err := m.secure(tcp, tls.Client)
	if err != nil {
		return 0, err
	}
	if !mtls.Key(c.tls.ConnectionState()).Equal(to.Key) {
		return 0, errors.New("another node answers at the member's address")
	}
	own := m.nextGreeting()
	own.parting = string(body)
	if err := c.writeGreeting(own); err != nil {
		return 0, err
	}
	if err := c.readGreeting(); err != nil {
		return 0, err
	}
	if c.peer.ticket != refusal { // it dials back when this hangs up, and is then sent the steps
		return 0, errors.New("the member does not know of the removal")
	}
	version, ahead := c.peer.roster, c.peer.process >= m.cfg.Chain.Current().Number
	if err := m.takeRefusal(c); !ahead {
		return 0, err
	}
	return version, nil
}
