package socket

import (
	"net"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// firstPerson is the lowest user id that is no system account's.
const firstPerson = 1000

// Relays reports whether the other end of a connection is a service of this machine that may be passing on a client of its own.
// That is a system account, other than root and this process's, which holds a connection that it has accepted.
// It reports false if the kernel will not say.
func Relays(conn net.Conn) bool {
	client, err := netlink.SocketGet(conn.RemoteAddr(), conn.LocalAddr())
	if err != nil || client.UID == 0 || client.UID >= firstPerson || int(client.UID) == os.Geteuid() {
		return false
	}
	four, _ := netlink.SocketDiagTCP(unix.AF_INET)
	six, _ := netlink.SocketDiagTCP(unix.AF_INET6)
	all, listened := append(four, six...), map[uint16]bool{}
	for _, s := range all {
		if s.State == netlink.TCP_LISTEN {
			listened[s.ID.SourcePort] = true
		}
	}
	return slices.ContainsFunc(all, func(s *netlink.Socket) bool {
		return s.UID == client.UID && s.State != netlink.TCP_LISTEN && listened[s.ID.SourcePort]
	})
}
