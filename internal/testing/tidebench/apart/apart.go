// Package apart makes a client on a node's machine look like one on another, as real clients are.
//
// A node takes a client for remote if the two ends of their connection have different addresses. It then follows each
// reply until that has arrived, and has the archives hold their records so long. A client on its own address costs less.
package apart

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
)

// source is a loopback address that cluster init gives to no node.
var source = netip.AddrFrom4([4]byte{127, 78, 0, 1})

var ownAddrs = sync.OnceValues(net.InterfaceAddrs)

// Control is for a net.Dialer. It has a connection to an IPv4 address of this machine leave from another. Only Linux
// has addresses to spare, and IPv6 has none, so in those cases it does nothing.
func Control(_, address string, raw syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil || !to.Addr().Is4() {
		return err
	}
	if own, err := IsOwn(to.Addr().AsSlice()); !own {
		return err
	}
	var bound error
	if err := raw.Control(func(fd uintptr) { bound = bind(int(fd), source) }); err != nil {
		return err
	}
	return bound
}

// IsOwn reports whether one of some addresses is of this machine.
func IsOwn(ips ...net.IP) (bool, error) {
	own, err := ownAddrs()
	return slices.ContainsFunc(ips, func(ip net.IP) bool {
		return ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(own, func(address net.Addr) bool {
			network, ok := address.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	}), err
}

// IsRemote reports whether the node at the other end of a TCP connection takes it for that of a remote client.
func IsRemote(conn net.Conn) bool {
	return !conn.LocalAddr().(*net.TCPAddr).IP.Equal(conn.RemoteAddr().(*net.TCPAddr).IP)
}
