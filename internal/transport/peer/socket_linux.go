package peer

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/transport/link"
)

// As in dial.ReadNow, the calls here are raw ones.

const (
	// tcpRTOMaxMS caps the wait before a retransmission, since Linux 6.15.
	tcpRTOMaxMS = 44
	// ackDelay is what a delayed acknowledgement can add to the kernel's smoothed round trip.
	ackDelay = 40 * time.Millisecond
)

// tune sets options that only make a link faster, so a kernel may refuse any.
func tune(fd uintptr) {
	setOption(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int32(link.AckTimeout.Milliseconds()))
	setOption(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, link.UnsentLimit)
	setOption(fd, unix.IPPROTO_TCP, unix.TCP_INQ, 1)
	setOption(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
}

// shareSourcePorts leaves the choice of port to connect. Otherwise binding a
// source address would reserve a port for each link.
func shareSourcePorts(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) { setOption(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}

func setOption(fd, level, name uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

// limitResendWait sets the longest that the kernel waits before it sends a segment again.
func limitResendWait(fd uintptr, limit time.Duration) {
	setOption(fd, unix.IPPROTO_TCP, tcpRTOMaxMS, int32(limit.Milliseconds()))
}

func tcpInfo(fd uintptr) (info unix.TCPInfo) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// kernelArrivals returns how many packets have come out of order, and for how long, at least, none has come in order.
func kernelArrivals(fd uintptr) (early uint32, quiet time.Duration) {
	const tick = 10 * time.Millisecond // the coarsest step in which the kernel counts that
	info := tcpInfo(fd)
	return info.Rcv_ooopack, max(time.Duration(info.Last_data_recv)*time.Millisecond-tick, 0)
}

// kernelRoundTrip also returns the longest that an acknowledgement is expected to take (RFC 6298).
func kernelRoundTrip(fd uintptr) (usual, longest time.Duration) {
	info := tcpInfo(fd)
	// The minimum is exact but takes minutes to rise; the smoothed figure follows a slower path sooner.
	smoothed := time.Duration(info.Rtt) * time.Microsecond
	return max(min(time.Duration(info.Min_rtt)*time.Microsecond, smoothed), smoothed-ackDelay), smoothed + 4*time.Duration(info.Rttvar)*time.Microsecond
}
