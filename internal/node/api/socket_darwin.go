package api

import (
	"math"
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
	if err == nil {
		state.window = info.Snd_wnd
	}
	return state
}

// queuedIn returns how many bytes have been written to a connection, and not acknowledged.
func queuedIn(fd int) int {
	queued, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE) // it fails for no open connection
	return queued
}

// roomOf returns how many more bytes both the other end and the network have room for now. A broken connection has room, so that a write fails.
func roomOf(fd int) int {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil || info.State == tcpClosed {
		return math.MaxInt
	}
	return int(min(info.Snd_wnd, info.Snd_cwnd)) - int(info.Snd_sbbytes)
}

func stampPackets(int) {}

func readStamped(fd int, p []byte) (n int, stamp time.Time, err error) {
	n, err = unix.Read(fd, p)
	return n, stamp, err
}
