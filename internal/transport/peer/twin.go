package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/dial"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/mtls"
)

// twinTimeout is what a start loses where a machine cannot reach its own public address.
const twinTimeout = time.Second

func twinDialer() *dial.Dialer { return &dial.Dialer{TCP: net.Dialer{Timeout: twinTimeout}} }

// CheckAlone returns an error if another process answers with this key at the node's address in the
// roster. Call it before New: a copy of a node's folder that went on to dial the members would take their links from the original.
// A slow name server does not hold up the start. The check is then not done, which Config.TwinUnchecked must say.
func CheckAlone(ctx context.Context, key ed25519.PrivateKey, chain *roster.Chain) (done bool, err error) {
	return checkAlone(ctx, twinDialer(), key, chain)
}

func checkAlone(ctx context.Context, dialer *dial.Dialer, key ed25519.PrivateKey, chain *roster.Chain) (done bool, err error) {
	config, err := newTLSConfig(key, chain.Current())
	if err != nil {
		return false, err
	}
	id, err := link.OwnID(chain.Current(), key)
	if err != nil {
		return false, err
	}
	self, _ := chain.Current().Machine(id)
	if roster.IsNoAddr(self.Addr()) {
		return true, nil
	}
	host, _, _ := net.SplitHostPort(self.Addr()) // the roster has checked it
	briefly, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	if _, err := dialer.Resolve(briefly, host); err != nil {
		return false, nil //nolint:nilerr // the mesh tries again
	}
	_, err = lookAt(ctx, dialer, config, chain.Current(), id)
	return true, err
}

// checkAloneLate does the check that CheckAlone could not, and then lets dials begin.
func (m *Mesh) checkAloneLate(ctx context.Context) error {
	if m.cfg.TwinUnchecked {
		dialer := twinDialer()
		dialer.Lookup = m.dialer.Lookup
		if _, err := lookAt(ctx, dialer, m.tls, m.cfg.Chain.Current(), m.Self()); err != nil {
			return err
		}
	}
	close(m.alone)
	return nil
}

// AwaitTwin is CheckAlone for a mesh that is running, and so may find itself. Whenever suspect says so, it looks at an
// address at which it has not yet done that. It returns nil once ctx has ended.
func (m *Mesh) AwaitTwin(ctx context.Context, suspect func() bool) error {
	var own string
	dialer := twinDialer()
	for clock.Sleep(ctx, twinTimeout) {
		r := m.cfg.Chain.Current()
		id, removed := link.OwnID(r, m.cfg.Key)
		if self, _ := r.Machine(id); removed == nil && self.Addr() != own && !roster.IsNoAddr(self.Addr()) && suspect() {
			itself, err := lookAt(ctx, dialer, m.tls, r, id)
			if err != nil {
				return err
			}
			if itself {
				own = self.Addr()
			}
		}
	}
	return nil
}

// lookAt dials the address of a machine whose certificate is in config. It reports whether that very certificate answers,
// and returns an error if another with its key does.
func lookAt(ctx context.Context, dialer *dial.Dialer, config *tls.Config, r *roster.Roster, id wire.MachineID) (itself bool, _ error) {
	self, _ := r.ByID(id.Member())
	machine, _ := r.Machine(id)
	addr := machine.Addr()
	tcp, err := dialer.Dial(ctx, addr)
	if err != nil {
		return false, nil //nolint:nilerr // nobody answers there
	}
	conn := tls.Client(tcp, config)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, twinTimeout)
	defer cancel()
	if conn.HandshakeContext(ctx) != nil {
		return false, nil //nolint:nilerr // no member answers there
	}
	state := conn.ConnectionState()
	if shown, known := r.MachineOf(mtls.Key(state)); !known || shown != id {
		return false, nil
	}
	if bytes.Equal(state.PeerCertificates[0].Raw, config.Certificates[0].Certificate[0]) {
		return true, nil
	}
	return false, fmt.Errorf("%s is already running at %s, its address in the roster, so this folder is a copy of it. "+
		"If the node has moved, delete this copy; to move it here, stop it there and copy its folder again", self.Archive, addr)
}
