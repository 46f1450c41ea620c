package socket

import (
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// StateOf is Inspect for a descriptor.
func StateOf(fd int) (state State) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil:
	case info.State == unix.BPF_TCP_LISTEN:
		state.Queued = int(info.Unacked) // the field's other meaning
	default:
		state.Quiet = max(time.Duration(info.Last_data_recv)*time.Millisecond-Tick, 0)
		if info.Data_segs_in > 0 { // a kernel that keeps no counts keeps no times either
			state.Age = time.Duration(info.Last_data_sent)*time.Millisecond + Tick
		}
		state.Bytes, state.Packets, state.Window = info.Bytes_received, info.Data_segs_in, info.Snd_wnd
		state.HungUp = info.State != unix.BPF_TCP_ESTABLISHED
		state.Closed = info.State == unix.BPF_TCP_CLOSE
	}
	return state
}

// SendStateOf asks the kernel about a connection.
func SendStateOf(fd int) SendState {
	queued, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ) // first, so that an acknowledgement in between only makes the room seem less
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State == unix.BPF_TCP_CLOSE {
		return SendState{Queued: queued, Room: math.MaxInt, Broken: err == nil}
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
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds())) // it fails for no open connection
}

// StampPackets makes the kernel note when each packet arrives for a listener's connections. Without that, arrivals are only known less closely.
func StampPackets(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }

// ReadStamped also returns a time on the wall clock by which the bytes had arrived, or zero.
// Packets that wait in a socket are joined, and take the stamp of the last.
func ReadStamped(fd int, p []byte) (n int, stamp time.Time, err error) {
	var control [64]byte
	n, size, _, _, err := unix.Recvmsg(fd, p, control[:], 0)
	if err != nil || size == 0 {
		return n, stamp, err
	}
	var at unix.Timespec
	if header, data, _, err := unix.ParseOneSocketControlMessage(control[:size]); err == nil && header.Type == unix.SCM_TIMESTAMPNS {
		if _, err := binary.Decode(data, binary.NativeEndian, &at); err == nil {
			stamp = time.Unix(at.Unix())
		}
	}
	return n, stamp, nil
}
