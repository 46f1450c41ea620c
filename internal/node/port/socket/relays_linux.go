package socket

import (
	"net"
	"os"
	"os/user"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// firstPerson is the lowest user id that is no system account's.
	firstPerson = 1000
	// monitorAccount is the one that packages of Prometheus make.
	monitorAccount = "prometheus"
)

// Relays reports whether the other end of a connection is a service of this machine that may be passing on a client of its own.
func Relays(conn net.Conn) bool {
	return len(acceptedByService(conn)) > 0
}

// RelaysVisitor is Relays for a client on another machine. It is false for Prometheus, which passes on nobody.
func RelaysVisitor(conn net.Conn) bool {
	for _, s := range acceptedByService(conn) {
		if from := s.ID.Destination; !from.IsLoopback() && !from.Equal(s.ID.Source) {
			account, err := user.LookupId(strconv.Itoa(int(s.UID)))
			return err != nil || account.Username != monitorAccount
		}
	}
	return false
}

// acceptedByService returns the connections that the account at the other end of conn has accepted, if that is a system
// account other than root and this process's. It returns none if the kernel will not say.
func acceptedByService(conn net.Conn) []*netlink.Socket {
	client, err := netlink.SocketGet(conn.RemoteAddr(), conn.LocalAddr())
	if err != nil || client.UID == 0 || client.UID >= firstPerson || int(client.UID) == os.Geteuid() {
		return nil
	}
	four, _ := netlink.SocketDiagTCP(unix.AF_INET)
	six, _ := netlink.SocketDiagTCP(unix.AF_INET6)
	all, listened := append(four, six...), map[uint16]bool{}
	for _, s := range all {
		if s.State == netlink.TCP_LISTEN {
			listened[s.ID.SourcePort] = true
		}
	}
	return slices.DeleteFunc(all, func(s *netlink.Socket) bool {
		return s.UID != client.UID || s.State == netlink.TCP_LISTEN || !listened[s.ID.SourcePort]
	})
}
