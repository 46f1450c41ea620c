package socket

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// What the kernel tells of this machine's TCP sockets, by sock_diag(7). The library's own look-up walks all sockets, and compares only ports.

// socketID is struct inet_diag_sockid. Its ports are in network order.
type socketID struct {
	Port, PeerPort [2]byte
	Addr, PeerAddr [16]byte
	Interface      uint32
	Cookie         [2]uint32
}

// diagRequest is struct inet_diag_req_v2.
type diagRequest struct {
	Family, Protocol, _, _ uint8
	States                 uint32
	ID                     socketID
}

// described is struct inet_diag_msg. A socket that its program has closed has no Inode, and no true UID.
type described struct {
	Family, State, _, _ uint8
	ID                  socketID
	_, _, _             uint32
	UID, Inode          uint32
}

func (s *described) ends() (own, peer netip.AddrPort) {
	end := func(addr [16]byte, port [2]byte) netip.AddrPort {
		ip := netip.AddrFrom16(addr).Unmap()
		if s.Family == unix.AF_INET {
			ip = netip.AddrFrom4([4]byte(addr[:]))
		}
		return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(port[:]))
	}
	return end(s.ID.Addr, s.ID.Port), end(s.ID.PeerAddr, s.ID.PeerPort)
}

func (r diagRequest) send(flags int, visit func(*described)) error {
	r.Protocol = unix.IPPROTO_TCP
	encoded, failed := binary.Append(nil, binary.NativeEndian, r)
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, flags)
	request.AddRawData(encoded)
	var s described
	err := request.ExecuteIter(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY, func(message []byte) bool {
		if _, failed = binary.Decode(message, binary.NativeEndian, &s); failed == nil {
			visit(&s)
		}
		return failed == nil
	})
	return errors.Join(err, failed)
}

// lookUp returns the open socket that has these ends, in a time that does not depend on the others.
func lookUp(own, peer netip.AddrPort) (found described, err error) {
	r := diagRequest{Family: unix.AF_INET6, ID: socketID{Cookie: [2]uint32{nl.TCPDIAG_NOCOOKIE, nl.TCPDIAG_NOCOOKIE}}}
	if own.Addr().Is4() {
		r.Family = unix.AF_INET
	}
	copy(r.ID.Addr[:], own.Addr().AsSlice())
	copy(r.ID.PeerAddr[:], peer.Addr().AsSlice())
	binary.BigEndian.PutUint16(r.ID.Port[:], own.Port())
	binary.BigEndian.PutUint16(r.ID.PeerPort[:], peer.Port())
	err = r.send(0, func(s *described) { found = *s })
	if err == nil && (found.State == netlink.TCP_LISTEN || found.Inode == 0) { // a listener stands in for a connection that is gone
		err = syscall.ENOENT
	}
	return found, err
}

// eachSocket visits those that are in one of some states.
func eachSocket(visit func(*described), states ...int) error {
	var mask uint32
	for _, state := range states {
		mask |= 1 << state
	}
	return errors.Join(diagRequest{Family: unix.AF_INET, States: mask}.send(unix.NLM_F_DUMP, visit),
		diagRequest{Family: unix.AF_INET6, States: mask}.send(unix.NLM_F_DUMP, visit))
}
