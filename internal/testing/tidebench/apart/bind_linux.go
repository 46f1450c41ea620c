package apart

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// bind leaves the choice of a port to connect, so that connections to different nodes can share ports.
func bind(fd int, from netip.Addr) error {
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
		return err
	}
	return unix.Bind(fd, &unix.SockaddrInet4{Addr: from.As4()})
}
