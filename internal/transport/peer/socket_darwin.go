package peer

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/transport/link"
)

// tune sets options that only make a link faster, so a kernel may refuse any.
func tune(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(link.AckTimeout/time.Second))
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, link.UnsentLimit)
}

// shareSourcePorts has no counterpart on macOS.
func shareSourcePorts(_, _ string, _ syscall.RawConn) error { return nil }

// limitResendWait has no counterpart on macOS.
func limitResendWait(uintptr, time.Duration) {}

// kernelRoundTrip also returns the longest that an acknowledgement is expected to take (RFC 6298).
func kernelRoundTrip(fd uintptr) (usual, longest time.Duration) {
	info, err := unix.GetsockoptTCPConnectionInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0, 0
	}
	return time.Duration(info.Srtt) * time.Millisecond, time.Duration(info.Srtt+4*info.Rttvar) * time.Millisecond
}

// kernelArrivals has no counterpart on macOS.
func kernelArrivals(uintptr) (early uint32, quiet time.Duration) { return 0, 0 }
