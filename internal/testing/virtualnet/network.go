// Package virtualnet is the TCP of one machine, for a process that runs under the clock of testing/synctest.
//
// That clock moves only while every goroutine waits for another, which one that waits for the kernel does not. So a
// connection here is a pair of Unix sockets that never block, and its ends tell each other by channels when to try again.
// They have descriptors because the links between members read theirs with raw system calls.
// It has no delay, no loss and no UDP, and knows no name but localhost.
package virtualnet

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
)

const (
	firstFreePort = 32768
	backlog       = 4096
)

// Network is a sockets.Network. Its zero value is ready.
type Network struct {
	mu        sync.Mutex
	listeners []*listener
	portsUsed int
}

func (n *Network) freePortLocked() uint16 {
	n.portsUsed++
	return uint16(firstFreePort + n.portsUsed%firstFreePort)
}

func parse(addr string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(addr)
	switch {
	case err != nil:
		return netip.AddrPort{}, err
	case host == "":
		host = "0.0.0.0"
	case host == "localhost":
		host = "127.0.0.1"
	}
	return netip.ParseAddrPort(net.JoinHostPort(host, port))
}

// atLocked returns the listener that has an address, or nil.
func (n *Network) atLocked(at netip.AddrPort) *listener {
	for _, l := range n.listeners {
		if ip := l.at.Addr(); l.at.Port() == at.Port() && (ip == at.Addr() || ip.IsUnspecified() || at.Addr().IsUnspecified()) {
			return l
		}
	}
	return nil
}

// Listen opens a port, or any free one for port 0.
func (n *Network) Listen(_ *net.ListenConfig, addr string) (net.Listener, error) {
	at, err := parse(addr)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), n.freePortLocked())
	}
	if n.atLocked(at) != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: os.NewSyscallError("bind", syscall.EADDRINUSE)}
	}
	l := &listener{network: n, at: at, queue: make(chan *conn, backlog)}
	n.listeners = append(n.listeners, l)
	return l, nil
}

// Dial connects from the IP address of options.LocalAddr, or else from 127.0.0.1.
func (n *Network) Dial(ctx context.Context, options *net.Dialer, addr string) (net.Conn, error) {
	to, err := parse(addr)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	from := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	if to.Addr().IsUnspecified() {
		to = netip.AddrPortFrom(from, to.Port())
	}
	if local, bound := options.LocalAddr.(*net.TCPAddr); bound {
		from = local.AddrPort().Addr().Unmap()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.atLocked(to)
	if l == nil || len(l.queue) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	}
	client, server, err := newPair(netip.AddrPortFrom(from, n.freePortLocked()), to)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	l.queue <- server
	return client, nil
}

// ListenUDP always fails, so members send everything on their connections.
func (*Network) ListenUDP(*net.UDPAddr) (*net.UDPConn, error) { return nil, errors.ErrUnsupported }

type listener struct {
	network *Network
	at      netip.AddrPort
	queue   chan *conn
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.queue; open {
		return c, nil
	}
	return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	i := slices.Index(l.network.listeners, l)
	if i < 0 {
		return &net.OpError{Op: "close", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
	}
	l.network.listeners = slices.Delete(l.network.listeners, i, i+1)
	close(l.queue)
	for unaccepted := range l.queue {
		_ = unaccepted.Close()
	}
	return nil
}
