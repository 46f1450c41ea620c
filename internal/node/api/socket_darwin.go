package api

import (
	"time"

	"golang.org/x/sys/unix"
)

// The states of a connection, from netinet/tcp_fsm.h.
const tcpClosed, tcpListening, tcpEstablished = 0, 1, 4

// stateOf has no times, since macOS does not say when a stream's data arrived.
func stateOf(fd int) (state socketState) {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil || info.State != tcpListening { // a connection that was reset has no information
		state.hungUp = err != nil || info.State != tcpEstablished
		state.closed = err != nil || info.State == tcpClosed
	}
	return state
}

func stampPackets(int) {}

func readStamped(fd int, p []byte) (n int, stamp time.Time, err error) {
	n, err = unix.Read(fd, p)
	return n, stamp, err
}
