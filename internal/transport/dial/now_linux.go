package dial

import (
	"io"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An ordinary system call in an idle process wakes the runtime's monitor thread, which costs more than the call. These
// sockets never block, so the calls here are raw ones, which leave it asleep.

// ReadNow reads what has arrived, which may be nothing. more is false when
// another read would find neither data nor the end of the stream: TCP_INQ has
// the kernel say so with the data, which saves that read. arrived is when the
// kernel took the data in, in microseconds since 1970, or zero if it does not say.
func ReadNow(fd uintptr, p []byte) (n int, more bool, arrived int64, err error) {
	var control [2]struct {
		unix.Cmsghdr
		value unix.Timeval // or a count of bytes, in the low half of Sec
	}
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(int(unsafe.Sizeof(control)))
	got, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&header)), 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, false, 0, nil
	case errno != 0:
		return 0, false, 0, errno
	case got == 0:
		return 0, false, 0, io.EOF
	}
	queue := &control[0]
	if timestamp := queue; timestamp.Level == unix.SOL_SOCKET && timestamp.Type == unix.SCM_TIMESTAMP {
		arrived, queue = timestamp.value.Nano()/1000, &control[1]
	}
	return int(got), queue.Type != unix.TCP_CM_INQ || int32(queue.value.Sec) > 0, arrived, nil
}

// WriteNow writes what the kernel has room for, which may be nothing.
func WriteNow(fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, errno
}

// ResendAfter sets the least that the kernel waits before it sends a segment again, which is otherwise 200 ms. Before Linux 6.15 it does nothing.
func ResendAfter(fd uintptr, least time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(least.Microseconds()))
}
