package peer

import (
	"net"
	"net/netip"
)

// On macOS all messages take the stream, so there is never a port.
type (
	port  struct{ buffer int }
	route struct{}
)

func openPort(*net.TCPAddr) (*port, error) { return nil, nil } //nolint:nilnil // having none is no fault

func (*port) close()                                 {}
func (*port) route(netip.Addr, netip.AddrPort) route { return route{} }
func (*port) send(*route, []byte, int) int           { return 0 }
func (*port) receive(func([]byte, int64))            {}
func (*port) unread() bool                           { return false }
func (*socket) segmentSize() int                     { return 0 }
