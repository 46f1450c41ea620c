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

func sendStateOf(fd int) sendState {
	queued, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE) // it fails for no open connection
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil || info.State == tcpClosed {
		return sendState{queued: queued, room: math.MaxInt, broken: true}
	}
	room := int(min(info.Snd_wnd, info.Snd_cwnd)) - int(info.Snd_sbbytes)
	return sendState{queued: queued, room: room, resendAfter: time.Duration(info.Rto) * time.Millisecond}
}

// setRetransmitLimit takes 0 for the system's default. macOS counts whole seconds.
func setRetransmitLimit(fd int, limit time.Duration) {
	if limit > 0 {
		limit = max(limit, time.Second)
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit/time.Second)) // it fails for no open connection
}

func stampPackets(int) {}

func readStamped(fd int, p []byte) (n int, stamp time.Time, err error) {
	n, err = unix.Read(fd, p)
	return n, stamp, err
}
