package socket

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// The states of a connection, from netinet/tcp_fsm.h.
const tcpClosed, tcpListening, tcpEstablished = 0, 1, 4

// StateOf has no times, since macOS does not say when a stream's data arrived.
func StateOf(fd int) (state State) {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil || info.State != tcpListening { // a connection that was reset has no information
		state.HungUp = err != nil || info.State != tcpEstablished
		state.Closed = err != nil || info.State == tcpClosed
	}
	if err == nil {
		state.Window = info.Snd_wnd
	}
	return state
}

// SendStateOf asks the kernel about a connection.
func SendStateOf(fd int) SendState {
	queued, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE) // it fails for no open connection
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil || info.State == tcpClosed {
		return SendState{Queued: queued, Room: math.MaxInt, Broken: true}
	}
	room := int(min(info.Snd_wnd, info.Snd_cwnd)) - int(info.Snd_sbbytes)
	return SendState{Queued: queued, Room: room, ResendAfter: time.Duration(info.Rto) * time.Millisecond}
}

// setRetransmitLimit takes 0 for the system's default. macOS counts whole seconds.
func setRetransmitLimit(fd int, limit time.Duration) {
	if limit > 0 {
		limit = max(limit, time.Second)
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit/time.Second)) // it fails for no open connection
}

// StampPackets does nothing, since macOS stamps no packets of a stream.
func StampPackets(int) {}

// ReadStamped reads, and returns no stamp.
func ReadStamped(fd int, p []byte) (n int, stamp time.Time, err error) {
	n, err = unix.Read(fd, p)
	return n, stamp, err
}

// Write writes what the kernel has room for.
func Write(fd int, p []byte) (int, error) {
	n, err := unix.Write(fd, p)
	return max(n, 0), err
}

func setLinger(fd int, linger unix.Linger) {
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) // it fails for no open connection
}

func pollNow(sockets []unix.PollFd) error {
	_, err := unix.Poll(sockets, 0)
	return err
}

// Reset ends a connection once its socket is closed.
func Reset(fd int) { setLinger(fd, unix.Linger{Onoff: 1}) }
