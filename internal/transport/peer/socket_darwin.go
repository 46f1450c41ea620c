package peer

import (
	"errors"
	"io"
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

// readNow reads what has arrived, which may be nothing. more is false when
// another read would find neither data nor the end of the stream. macOS does not
// say when a stream's data arrived.
func readNow(fd uintptr, p []byte) (n int, more bool, arrived int64, err error) {
	n, err = unix.Read(int(fd), p)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return 0, false, 0, nil
	case err != nil:
		return 0, false, 0, err
	case n == 0:
		return 0, false, 0, io.EOF
	}
	return n, true, 0, nil
}

// writeNow writes what the kernel has room for, which may be nothing.
func writeNow(fd uintptr, p []byte) (int, error) {
	n, err := unix.Write(int(fd), p)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return max(n, 0), err
}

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

// kernelArrivals is never called, since readNow gives no timestamps.
func kernelArrivals(uintptr) (early uint32, quiet time.Duration) { return 0, 0 }
