// Package socket asks the kernel about TCP sockets, and sets their options. It holds all that differs between systems.
package socket

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Tick is the coarsest step in which the kernel counts a socket's times.
const Tick = 10 * time.Millisecond

// State is what the kernel knows of a socket. What a system does not tell is zero.
type State struct {
	// Quiet is how long, at least, a connection has received nothing. Setting the machine's clock does not affect it.
	Quiet time.Duration
	// Age is how long, at most, a connection that has sent nothing has existed.
	Age time.Duration
	// A connection has received so many bytes, in so many packets.
	Bytes   uint64
	Packets uint32
	Early   uint32 // those of them that came out of order
	Window  uint32 // the bytes that the other end has offered to take
	HungUp  bool   // the other end has stopped sending
	Closed  bool   // nor can anything be sent to it
	Queued  int    // connections that a listener has yet to accept
}

// SendState is what the kernel knows of a connection's sending half.
type SendState struct {
	Queued int // bytes that have been written, and not acknowledged
	// Room is how many more both the other end and the network have room for now. A broken connection has room, so that a write fails.
	Room        int
	ResendAfter time.Duration // the timeout of retransmission
	Broken      bool
}

// LimitSending makes the kernel reset a connection once it has retransmitted for some time, or when the socket is closed.
func LimitSending(fd int, limit time.Duration) {
	setRetransmitLimit(fd, max(limit, time.Millisecond))
	setLinger(fd, unix.Linger{Onoff: 1})
}

// UnlimitSending undoes LimitSending.
func UnlimitSending(fd int) {
	setRetransmitLimit(fd, 0)
	setLinger(fd, unix.Linger{})
}

// Inspect asks the kernel about a TCP socket. One that this process has closed has the zero state.
func Inspect(socket syscall.Conn) (state State) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { state = StateOf(int(fd)) })
	}
	return state
}

// pollAtOnce is well within what any system takes in one call.
const pollAtOnce = 1024

// Poll sets the Revents of each socket that has something to read, without waiting. If the kernel does not say, it takes all to have.
func Poll(sockets []unix.PollFd) {
	for part := range slices.Chunk(sockets, pollAtOnce) {
		err := pollNow(part)
		for errors.Is(err, unix.EINTR) {
			err = pollNow(part)
		}
		for i := 0; err != nil && i < len(part); i++ {
			part[i].Revents = unix.POLLIN
		}
	}
}

// ForReading returns what Poll takes for a socket.
func ForReading(fd uintptr) unix.PollFd { return unix.PollFd{Fd: int32(fd), Events: unix.POLLIN} }

// Readable reports whether a connection has unread bytes, or a listener a connection to accept.
func Readable(fd uintptr) bool {
	one := []unix.PollFd{ForReading(fd)}
	Poll(one)
	return one[0].Revents != 0
}
