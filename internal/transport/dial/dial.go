// Package dial opens TCP connections to machines that may be known by name, however slow the name servers are.
//
// With [net.Dialer] one timeout covers both the lookup and the connection. A resolver waits 5 s or more for a silent
// name server before it turns to the next, and starts again at the first with each lookup, so a shorter timeout fails
// every time. Here the lookup ends only by the resolver's own limits, and the last addresses of each name are kept.
package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"tidewater/internal/base/sockets"
)

const (
	// lookupWait is how long a dial waits for a name's addresses before it uses those of the last lookup.
	lookupWait = 250 * time.Millisecond
	// headStart is how long one address of a name is tried before the next is tried beside it (RFC 8305).
	headStart = 250 * time.Millisecond
)

// Dialer is safe for concurrent use, and must not be copied after its first.
type Dialer struct {
	// TCP connects to one IP address. Its Timeout does not cover the lookup.
	TCP net.Dialer
	// Lookup gives the addresses of a host. If it is nil, the system's resolver does.
	Lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

	lookups singleflight.Group
	known   sync.Map // from a name to the []netip.Addr of its last lookup that had an answer
}

// Dial connects to a host and port. A deadline of ctx would cover the lookup, so callers set TCP.Timeout instead.
func (d *Dialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return sockets.Dial(ctx, &d.TCP, addr)
	}
	ips, err := d.Resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return d.connectToAny(ctx, ips, port)
}

// Resolve returns the addresses of a host. It starts a lookup or joins the one under way,
// which goes on after the call for the sake of the next.
func (d *Dialer) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	var enough <-chan time.Time
	last, isKnown := d.known.Load(host)
	if isKnown {
		enough = time.After(lookupWait)
	}
	select {
	case found := <-d.lookups.DoChan(host, func() (any, error) { return d.lookUp(context.WithoutCancel(ctx), host) }):
		return found.Val.([]netip.Addr), found.Err
	case <-enough:
		return last.([]netip.Addr), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// lookUp keeps a name's last addresses while the name servers fail, and forgets them once one says that there are none.
func (d *Dialer) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	lookup := d.Lookup
	if lookup == nil {
		lookup = net.DefaultResolver.LookupNetIP
	}
	ips, err := lookup(ctx, "ip", host)
	if err == nil {
		d.known.Store(host, ips)
	} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		d.known.Delete(host)
	} else if last, ok := d.known.Load(host); ok {
		return last.([]netip.Addr), nil
	}
	return ips, err
}

// connectToAny returns the first connection to be made, or else the first error. Each address is
// tried once the one before has failed or had its head start.
func (d *Dialer) connectToAny(ctx context.Context, ips []netip.Addr, port string) (won net.Conn, err error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	for trying := 0; trying > 0 || len(ips) > 0; {
		var next <-chan time.Time
		if len(ips) > 0 {
			go func(addr string) {
				conn, err := sockets.Dial(ctx, &d.TCP, addr)
				outcomes <- outcome{conn, err}
			}(net.JoinHostPort(ips[0].Unmap().String(), port))
			trying, ips, next = trying+1, ips[1:], time.After(headStart)
		}
		select {
		case <-next:
		case o := <-outcomes:
			switch trying--; {
			case o.err != nil:
				err = cmp.Or(err, o.err)
			case won != nil:
				_ = o.conn.Close()
			default:
				won, ips = o.conn, nil
				cancel()
			}
		}
	}
	if won != nil {
		return won, nil
	}
	return nil, err
}
