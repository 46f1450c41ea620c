package peer

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/sockets"
	"tidewater/internal/transport/link"
)

const (
	// wantedBuffer holds the asks or the replies of a search that needs everybody. The kernel may grant less.
	wantedBuffer = 4 << 20
	// readBatch is the datagrams that one system call reads.
	readBatch = 8
)

// port is the UDP socket that all links share. It implements link.Port.
type port struct {
	conn *net.UDPConn
	raw  syscall.RawConn
	// fd is valid while any link has a connection, since Run closes the core before it closes the port.
	fd       uintptr
	buffer   int // the bytes that the kernel holds for it
	six      bool
	wildcard bool
}

func openPort(addr *net.TCPAddr) (*port, error) {
	conn, err := sockets.ListenUDP(&net.UDPAddr{IP: addr.IP, Port: addr.Port, Zone: addr.Zone})
	if err != nil {
		return nil, err
	}
	p := &port{conn: conn, wildcard: addr.IP.IsUnspecified()}
	if p.raw, err = conn.SyscallConn(); err == nil {
		err = p.raw.Control(func(fd uintptr) { p.fd = fd })
	}
	if err = errors.Join(err, conn.SetReadBuffer(wantedBuffer), conn.SetWriteBuffer(wantedBuffer), p.configure(int(p.fd))); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return p, nil
}

// configure has the kernel timestamp arrivals, and refuse a datagram rather than fragment it.
func (p *port) configure(fd int) error {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if p.six = family == unix.AF_INET6; p.six {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_DO)
	}
	p.buffer, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // with none, no request is a datagram
	return errors.Join(err,
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1))
}

func (p *port) close() {
	if p != nil {
		_ = p.conn.Close()
	}
}

// route is a pair of addresses as the kernel takes them.
type route struct {
	to unix.RawSockaddrInet6 // or the shorter RawSockaddrInet4
	// source is a control message, whose length is zero unless the port listens on every address.
	source struct {
		unix.Cmsghdr
		unix.Inet6Pktinfo // or the shorter Inet4Pktinfo
	}
}

func (p *port) route(r *route, from netip.Addr, to netip.AddrPort) {
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&r.to.Port))[:], to.Port())
	switch remote := to.Addr().Unmap(); {
	case p.six:
		r.to.Family, r.to.Addr = unix.AF_INET6, remote.As16()
		if p.wildcard {
			r.source.Level, r.source.Type, r.source.Addr = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, from.As16()
			r.source.SetLen(unix.CmsgLen(unix.SizeofInet6Pktinfo))
		}
	case remote.Is4():
		four := (*unix.RawSockaddrInet4)(unsafe.Pointer(&r.to))
		four.Family, four.Addr = unix.AF_INET, remote.As4()
		if p.wildcard {
			r.source.Level, r.source.Type = unix.IPPROTO_IP, unix.IP_PKTINFO
			(*unix.Inet4Pktinfo)(unsafe.Pointer(&r.source.Inet6Pktinfo)).Spec_dst = from.As4()
			r.source.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
		}
	}
}

// mmsghdr is Linux's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// outgoing is the arguments of one send. They are pooled, since on the stack all 5 KB would be cleared for each lone datagram.
type outgoing struct {
	route   route
	headers [link.MaxDatagrams]mmsghdr
	vectors [link.MaxDatagrams]unix.Iovec
}

var outgoings = sync.Pool{New: func() any { return new(outgoing) }}

func (p *port) Send(from netip.Addr, to netip.AddrPort, datagrams [][]byte) int {
	o := outgoings.Get().(*outgoing)
	defer outgoings.Put(o)
	o.route = route{}
	p.route(&o.route, from, to)
	for i, d := range datagrams {
		o.vectors[i].Base = &d[0]
		o.vectors[i].SetLen(len(d))
		o.headers[i].Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&o.route.to)), Namelen: unix.SizeofSockaddrInet6, Iov: &o.vectors[i], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&o.route.source)),
		}
		o.headers[i].SetControllen(int(o.route.source.Len))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, p.fd, uintptr(unsafe.Pointer(&o.headers)), uintptr(len(datagrams)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// batch is what one read fills.
type batch struct {
	headers    [readBatch]mmsghdr
	vectors    [readBatch]unix.Iovec
	sources    [readBatch]unix.RawSockaddrInet6 // or the shorter RawSockaddrInet4
	timestamps [readBatch]struct {
		unix.Cmsghdr
		unix.Timeval
	}
	data [readBatch][link.MaxDatagram]byte
}

func sourceOf(six *unix.RawSockaddrInet6) netip.AddrPort {
	addr := netip.AddrFrom16(six.Addr)
	if six.Family == unix.AF_INET {
		addr = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(six)).Addr)
	}
	return netip.AddrPortFrom(addr, binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&six.Port))[:]))
}

// receive passes on each datagram, with its source and how long after began it arrived, until the port is closed.
// Like a connection's watcher it stays inside one call of RawConn.Read. A batch that is not full has emptied the socket.
func (p *port) receive(began time.Time, handle func(datagram []byte, from netip.AddrPort, arrived time.Duration)) {
	b := new(batch)
	for i := range b.headers {
		h, v := &b.headers[i], &b.vectors[i]
		v.Base = &b.data[i][0]
		v.SetLen(len(b.data[i]))
		h.Iov, h.Iovlen, h.Control = v, 1, (*byte)(unsafe.Pointer(&b.timestamps[i]))
		h.Name, h.Namelen = (*byte)(unsafe.Pointer(&b.sources[i])), unix.SizeofSockaddrInet6
		h.SetControllen(int(unsafe.Sizeof(b.timestamps[i])))
	}
	var t train
	for { // a full batch or a nap ends the call, so that a flood cannot keep the port open
		full := false
		err := p.raw.Read(func(fd uintptr) bool {
			n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&b.headers)), readBatch, 0, 0, 0)
			if errno != 0 {
				t = train{}
				return errno != unix.EAGAIN
			}
			now := time.Now()
			for i := range n {
				arrived := now.Sub(began) - time.Duration(now.UnixNano()-b.timestamps[i].Nano())
				t.add(arrived)
				handle(b.data[i][:b.headers[i].length], sourceOf(&b.sources[i]), arrived)
			}
			full = n == readBatch
			return full || t.goesOn()
		})
		if err != nil {
			return
		}
		if !full && t.goesOn() {
			t.nap()
		}
	}
}

func (p *port) Buffer() int { return p.buffer }

func (p *port) Unread() bool {
	var size int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, p.fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&size)))
	return size > 0
}

func (s *socket) SegmentSize() (size int) {
	_ = s.raw.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG) })
	return size
}
