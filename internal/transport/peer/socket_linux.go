package peer

import (
	"io"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/transport/link"
)

// An ordinary system call in an idle process wakes the runtime's monitor
// thread, which costs more than the call. These sockets never block, so the
// calls here are raw ones, which leave it asleep.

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

// readNow reads what has arrived, which may be nothing. more is false when
// another read would find neither data nor the end of the stream: TCP_INQ has
// the kernel say so with the data, which saves that read. arrived is when the
// kernel took the data in, in microseconds since 1970, or zero if it does not say.
func readNow(fd uintptr, p []byte) (n int, more bool, arrived int64, err error) {
	var control [2]struct {
		unix.Cmsghdr
		value unix.Timeval // or a count of bytes, in the low half of Sec
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(int(unsafe.Sizeof(control)))
	got, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&header)), 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, false, 0, nil
	case errno != 0:
		return 0, false, 0, errno
	case got == 0:
		return 0, false, 0, io.EOF
	}
	queue := &control[0]
	if timestamp := queue; timestamp.Level == unix.SOL_SOCKET && timestamp.Type == unix.SCM_TIMESTAMP {
		arrived, queue = timestamp.value.Nano()/1000, &control[1]
	}
	return int(got), queue.Type != unix.TCP_CM_INQ || int32(queue.value.Sec) > 0, arrived, nil
}

// writeNow writes what the kernel has room for, which may be nothing.
func writeNow(fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, errno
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
