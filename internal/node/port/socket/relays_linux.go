package socket

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/user"
	"strconv"

	"github.com/vishvananda/netlink"
)

// monitorAccount is the one that packages of Prometheus make.
const monitorAccount = "prometheus"

// Sender is the account at the other end of a connection within this machine.
type Sender struct {
	uid uint32
	err error // why the kernel did not name it
}

// SenderOf asks the kernel.
func SenderOf(conn net.Conn) Sender {
	far, errFar := netip.ParseAddrPort(conn.RemoteAddr().String())
	near, errNear := netip.ParseAddrPort(conn.LocalAddr().String())
	s, err := lookUp(far, near)
	return Sender{s.UID, errors.Join(errFar, errNear, err)}
}

// isService holds for a system account other than root and this process's. Those that systemd makes for a unit count, and so does nobody.
func (s Sender) isService() bool {
	return s.uid != 0 && int(s.uid) != os.Geteuid() && (s.uid < 1000 || 61184 <= s.uid && s.uid <= 65534)
}

// Relays reports whether the sender is a service that may be passing on a client of its own. It fails if the kernel does not say.
func (s Sender) Relays() (bool, error) {
	return s.hasClient(func(_, _ netip.Addr) bool { return true })
}

// RelaysVisitor is Relays for a client on another machine. It is false for Prometheus, which passes on nobody.
func (s Sender) RelaysVisitor() (bool, error) {
	if s.err == nil && s.isService() {
		if account, err := user.LookupId(strconv.Itoa(int(s.uid))); err == nil && account.Username == monitorAccount {
			return false, nil
		}
	}
	return s.hasClient(func(own, client netip.Addr) bool { return !client.IsLoopback() && client != own })
}

// hasClient reports whether the sender is a service that has accepted such a connection.
func (s Sender) hasClient(such func(own, client netip.Addr) bool) (has bool, _ error) {
	if s.err != nil || !s.isService() {
		return false, s.err
	}
	listened := map[[2]byte]bool{}
	errListeners := eachSocket(func(l *described) { listened[l.ID.Port] = true }, netlink.TCP_LISTEN)
	err := eachSocket(func(c *described) {
		if c.UID == s.uid && listened[c.ID.Port] {
			own, client := c.ends()
			has = has || such(own.Addr(), client.Addr())
		}
	}, netlink.TCP_ESTABLISHED, netlink.TCP_CLOSE_WAIT)
	return has, errors.Join(errListeners, err)
}
