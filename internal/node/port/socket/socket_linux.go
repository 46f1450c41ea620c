package socket

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/tuning"
)

// No call here can block, so all are raw ones, which leave Go's monitor asleep (tuning.WakeMonitor).

func readInfo(fd int, info *unix.TCPInfo) (ok bool) {
	size := uint32(unsafe.Sizeof(*info))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0
}

// setOption fails for no open socket.
func setOption[T any](fd int, level, name uintptr, value T) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

// StateOf is Inspect for a descriptor.
func StateOf(fd int) (state State) {
	var info unix.TCPInfo
	switch {
	case !readInfo(fd, &info):
	case info.State == unix.BPF_TCP_LISTEN:
		state.Queued = int(info.Unacked) // the field's other meaning
	default:
		state.Quiet = max(time.Duration(info.Last_data_recv)*time.Millisecond-Tick, 0)
		if info.Data_segs_in > 0 { // a kernel that keeps no counts keeps no times either
			state.Age = time.Duration(info.Last_data_sent)*time.Millisecond + Tick
		}
		state.Bytes, state.Packets, state.Early, state.Window = info.Bytes_received, info.Data_segs_in, info.Rcv_ooopack, info.Snd_wnd
		state.HungUp = info.State != unix.BPF_TCP_ESTABLISHED
		state.Closed = info.State == unix.BPF_TCP_CLOSE
	}
	return state
}

// SendStateOf asks the kernel about a connection.
func SendStateOf(fd int) SendState {
	var unacknowledged int32
	var info unix.TCPInfo
	// First, so that an acknowledgement in between only makes the room seem less.
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&unacknowledged)))
	queued := int(unacknowledged)
	if known := readInfo(fd, &info); !known || info.State == unix.BPF_TCP_CLOSE {
		return SendState{Queued: queued, Room: math.MaxInt, Broken: known}
	}
	inFlight := int(info.Unacked) - int(info.Sacked) - int(info.Lost) + int(info.Retrans)
	room := min(int(info.Snd_wnd)-queued, (int(info.Snd_cwnd)-inFlight)*int(info.Snd_mss)-int(info.Notsent_bytes))
	if info.Notsent_bytes == 1 && queued == 1 && info.State != unix.BPF_TCP_ESTABLISHED && info.State != unix.BPF_TCP_CLOSE_WAIT {
		queued = 0 // the end of the stream counts as a byte, and waits for room like one
	}
	return SendState{Queued: queued, Room: room, ResendAfter: time.Duration(info.Rto) * time.Microsecond}
}

// setRetransmitLimit takes 0 for the system's default.
func setRetransmitLimit(fd int, limit time.Duration) {
	setOption(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int32(limit.Milliseconds()))
}

func setLinger(fd int, linger unix.Linger) { setOption(fd, unix.SOL_SOCKET, unix.SO_LINGER, linger) }

// StampPackets makes the kernel note when each packet arrives for a listener's connections. Without that, arrivals are only known less closely.
func StampPackets(fd int) { setOption(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, int32(1)) }

// ReadStamped also returns a time on the wall clock by which the bytes had arrived, or zero.
// Packets that wait in a socket are joined, and take the stamp of the last.
func ReadStamped(fd int, p []byte) (n int, stamp time.Time, err error) {
	var control struct {
		unix.Cmsghdr
		at unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(p)}
	vector.SetLen(len(p))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	header.SetControllen(int(unsafe.Sizeof(control)))
	n, err = moved(unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&header)), 0))
	afterRead(fd)
	if control.Level == unix.SOL_SOCKET && control.Type == unix.SCM_TIMESTAMPNS {
		stamp = time.Unix(control.at.Unix())
	}
	return n, stamp, err
}

// Write writes what the kernel has room for.
func Write(fd int, p []byte) (int, error) {
	beforeWrite()
	return moved(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0))
}

func moved(bytes, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	tuning.Moved(int(bytes))
	return int(bytes), nil
}

func pollNow(sockets []unix.PollFd) error {
	var noWait unix.Timespec
	if _, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&sockets[0])), uintptr(len(sockets)), uintptr(unsafe.Pointer(&noWait)), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// Reset ends a connection and drops what it has yet to deliver, whoever else holds its socket.
func Reset(fd int) {
	nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, _ = unix.RawSyscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
}
