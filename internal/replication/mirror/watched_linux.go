package mirror

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func uploadOf(conn net.Conn) (up upload) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return up
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only once closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				up = upload{uint64(info.Notsent_bytes), info.Bytes_acked, time.Now().Add(-time.Duration(info.Last_ack_recv) * time.Millisecond)}
			}
		})
	}
	return up
}
