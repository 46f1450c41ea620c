package api

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTick is the coarsest step in which Linux counts a socket's times.
const kernelTick = 10 * time.Millisecond

// inspect asks the kernel about a TCP socket. One that is closed has the zero state.
func inspect(socket syscall.Conn) (state socketState) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return state
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		switch {
		case err != nil:
		case info.State == unix.BPF_TCP_LISTEN:
			state.queued = int(info.Unacked) // the field's other meaning
		default:
			state.quiet = max(time.Duration(info.Last_data_recv)*time.Millisecond-kernelTick, 0)
			state.hungUp = info.State != unix.BPF_TCP_ESTABLISHED
			state.closed = info.State == unix.BPF_TCP_CLOSE
		}
	})
	return state
}
