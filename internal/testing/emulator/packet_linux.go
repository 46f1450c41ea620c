package emulator

import (
	"encoding/binary"
	"net/netip"

	"tidewater/internal/testing/links"
)

// packet is a whole IPv4 packet of TCP or UDP.
type packet []byte

// end is the source or the destination of a packet.
type end int

const source, destination end = 0, 1

const ipHeader, ipChecksum, ipAddresses = 20, 10, 12

// parse refuses all else, such as fragments and ICMP, which the simulated network does not have either.
func parse(b []byte) (p packet, ok bool) {
	const plainIPv4, fragment = 0x45, 0x3fff
	if p = b; len(b) < ipHeader || b[0] != plainIPv4 || binary.BigEndian.Uint16(b[6:])&fragment != 0 {
		return nil, false
	}
	return p, (p.protocol() == links.TCP || p.protocol() == links.UDP) && len(b) >= p.checksumAt()+2
}

func (p packet) protocol() links.Protocol { return links.Protocol(p[9]) }

func (p packet) checksumAt() int {
	if p.protocol() == links.TCP {
		return ipHeader + 16
	}
	return ipHeader + 6
}

func (p packet) address(e end) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[ipAddresses+4*e:])), binary.BigEndian.Uint16(p[ipHeader+2*e:]))
}

// translate changes one of the packet's addresses, and mends its checksums.
func (p packet) translate(e end, to netip.AddrPort) {
	if p.address(e) == to {
		return
	}
	ip, at := to.Addr().As4(), ipAddresses+4*int(e)
	p.replace(at, binary.BigEndian.Uint16(ip[:]), ipChecksum, p.checksumAt())
	p.replace(at+2, binary.BigEndian.Uint16(ip[2:]), ipChecksum, p.checksumAt())
	p.replace(ipHeader+2*int(e), to.Port(), p.checksumAt())
}

// replace changes two bytes, and the checksums that cover them, as in RFC 1624.
func (p packet) replace(at int, word uint16, checksums ...int) {
	old := binary.BigEndian.Uint16(p[at:])
	binary.BigEndian.PutUint16(p[at:], word)
	for _, at := range checksums {
		sum := uint32(^binary.BigEndian.Uint16(p[at:])) + uint32(^old) + uint32(word)
		sum = sum&0xffff + sum>>16
		binary.BigEndian.PutUint16(p[at:], ^uint16(sum+sum>>16))
	}
}
