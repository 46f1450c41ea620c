package recorder

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/clock"
	"tidewater/internal/node/port/socket"
	"tidewater/internal/testing/tidebench/apart"
)

// timestamps say when the latest bytes of a call left this machine and reached it.
type timestamps struct{ left, arrived atomic.Pointer[time.Time] }

// timedConn asks the kernel when each read's bytes came, so that a recorder that stands still does not make a
// reply look late. Only Linux says; elsewhere they count as having come when they were read.
type timedConn struct {
	net.Conn
	raw  syscall.RawConn
	call atomic.Pointer[timestamps]
}

func (cfg Config) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: 3 * time.Second, Control: func(network, to string, raw syscall.RawConn) error {
		if !cfg.SameAddress {
			if err := apart.Control(network, to, raw); err != nil {
				return err
			}
		}
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	}}
	conn, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	c := &timedConn{Conn: conn}
	c.call.Store(new(timestamps))
	c.raw, err = conn.(*net.TCPConn).SyscallConn()
	return c, err
}

func (c *timedConn) Write(p []byte) (int, error) {
	call := c.call.Load()
	n, err := c.Conn.Write(p)
	call.left.Store(new(time.Now()))
	return n, err
}

func (c *timedConn) Read(p []byte) (n int, err error) {
	var control [64]byte
	var length int
	if closed := c.raw.Read(func(fd uintptr) bool {
		n, length, _, _, err = unix.Recvmsg(int(fd), p, control[:], 0)
		return err != unix.EAGAIN
	}); closed != nil {
		return 0, closed
	}
	if err != nil {
		return 0, err
	}
	if n == 0 {
		return 0, io.EOF
	}
	came := time.Now()
	var timestamp unix.Timeval
	if messages, _ := unix.ParseSocketControlMessage(control[:length]); len(messages) == 1 {
		if _, err := binary.Decode(messages[0].Data, binary.NativeEndian, &timestamp); err == nil {
			came = came.Add(-came.Sub(time.Unix(timestamp.Unix()))) // keeps the monotonic reading
		}
	}
	// A hang-up joins the unread bytes before it, and gives them its own timestamp. The kernel also knows when data last came.
	if state := socket.Inspect(c.Conn.(*net.TCPConn)); state.HungUp && state.Quiet > 0 {
		came = clock.Sooner(came, time.Now().Add(-state.Quiet))
	}
	c.call.Load().arrived.Store(&came)
	return n, nil
}
