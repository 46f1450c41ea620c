package node

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/node/forward"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/transport/dial"
)

// partner is a machine's two links to the other machine of its archive.
type partner struct {
	entries, errands mirror.Link
	forwarder        *forward.Forwarder
}

// newPartner calls tick about once a second while the link for errands is up.
func newPartner(keys mirror.Keys, port *mirror.Port, errands *mirror.Errands, tick func()) *partner {
	p := &partner{entries: mirror.Link{Keys: keys, End: port}, errands: mirror.Link{Keys: keys, End: errands, Alive: tick}}
	p.forwarder = forward.New(errands, p.errands.Silence)
	return p
}

// keep runs a way of dialling for both links, until ctx ends.
func (p *partner) keep(ctx context.Context, dialling func(*mirror.Link, context.Context, mirror.Dialer), connect mirror.Dialer) {
	var running sync.WaitGroup
	running.Go(func() { dialling(&p.entries, ctx, connect) })
	dialling(&p.errands, ctx, connect)
	running.Wait()
}

// detour returns how a node reaches its mirror through a relay, once the roster has that.
func detour(cfg *config.Config, current func() *roster.Roster, call func(context.Context, wire.MachineID) (net.Conn, error)) mirror.Dialer {
	return func(ctx context.Context) (net.Conn, error) {
		id, admitted := current().MachineOf(cfg.MirrorKey.Key())
		if !admitted {
			return nil, errors.New("the mirror is not admitted")
		}
		return call(ctx, id)
	}
}

// servePartner carries a connection that the other machine has dialled.
func (n *host) servePartner(ctx context.Context, conn net.Conn) {
	if err := mirror.Serve(ctx, conn, &n.partner.entries, &n.partner.errands); err != nil {
		n.noisy.Warn("refused a connection", "from", conn.RemoteAddr(), "error", err)
	}
}

// dialFrom returns a way to reach the other machine. On one host it dials from the loopback address at which this one
// listens, so that a firewall rule can cut the two apart.
func dialFrom(listen string, addr func() string) mirror.Dialer {
	anywhere, nearby := &dial.Dialer{TCP: net.Dialer{Timeout: mirror.ConnectTimeout}}, &dial.Dialer{TCP: net.Dialer{Timeout: mirror.ConnectTimeout}}
	if local, err := net.ResolveTCPAddr("tcp", listen); err == nil && local.IP.IsLoopback() {
		nearby.TCP.LocalAddr = &net.TCPAddr{IP: local.IP}
	}
	return func(ctx context.Context) (net.Conn, error) {
		switch to := addr(); {
		case to == "" || roster.IsNoAddr(to):
			return nil, errors.New("it has no known address, and has not dialled this machine")
		case dial.IsLoopback(to):
			return nearby.Dial(ctx, to)
		default:
			return anywhere.Dial(ctx, to)
		}
	}
}

// Forwarder returns this machine's.
func (n *host) Forwarder() *forward.Forwarder { return n.partner.forwarder }

// Pairing returns the machine's status in its archive's register, or nil if it is in none.
func (n *host) Pairing() *register.Status { return n.archive.Pairing() }

// AwaitLeader reports whether a write is to be made at this machine, and not forwarded.
func (n *host) AwaitLeader() (here bool, _ error) {
	const patience, poll = 5 * time.Second, 10 * time.Millisecond
	for began := time.Now(); time.Since(began) < patience; time.Sleep(poll) {
		if route := n.archive.Route(); route != core.Undecided {
			return route == core.Here, nil
		}
	}
	return false, register.ErrNotLeading
}
