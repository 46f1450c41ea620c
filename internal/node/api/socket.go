package api

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socketState is what the kernel knows of a socket. What a system does not tell is zero.
type socketState struct {
	// quiet is how long, at least, a connection has received nothing. Setting the machine's clock does not affect it.
	quiet time.Duration
	// age is how long, at most, a connection that has sent nothing has existed.
	age time.Duration
	// A connection has received so many bytes, in so many packets.
	bytes   uint64
	packets uint32
	window  uint32 // the bytes that the other end has offered to take
	hungUp  bool   // the other end has stopped sending
	closed  bool   // nor can anything be sent to it
	queued  int    // connections that a listener has yet to accept
}

// sendState is what the kernel knows of a connection's sending half.
type sendState struct {
	queued int // bytes that have been written, and not acknowledged
	// room is how many more both the other end and the network have room for now. A broken connection has room, so that a write fails.
	room        int
	resendAfter time.Duration // the timeout of retransmission
	broken      bool
}

// limitSending makes the kernel reset a connection once it has retransmitted for some time, or when the socket is closed.
func limitSending(fd int, limit time.Duration) {
	setRetransmitLimit(fd, max(limit, time.Millisecond))
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // it fails for no open connection
}

func unlimitSending(fd int) {
	setRetransmitLimit(fd, 0)
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{})
}

// inspect asks the kernel about a TCP socket. One that this process has closed has the zero state.
func inspect(socket syscall.Conn) (state socketState) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { state = stateOf(int(fd)) })
	}
	return state
}

// pollAtOnce is well within what any system takes in one call.
const pollAtOnce = 1024

// poll sets the Revents of each socket that has something to read, without waiting. If the kernel does not say, it takes all to have.
func poll(sockets []unix.PollFd) {
	for part := range slices.Chunk(sockets, pollAtOnce) {
		_, err := unix.Poll(part, 0)
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Poll(part, 0)
		}
		for i := 0; err != nil && i < len(part); i++ {
			part[i].Revents = unix.POLLIN
		}
	}
}

func forReading(fd uintptr) unix.PollFd { return unix.PollFd{Fd: int32(fd), Events: unix.POLLIN} }

func readable(fd uintptr) bool {
	one := []unix.PollFd{forReading(fd)}
	poll(one)
	return one[0].Revents != 0
}
