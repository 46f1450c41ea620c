package peer

import (
	"net"
	"testing"
	"time"
)

func TestAWaitBehindALostPacketIsNoLag(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	tcp, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = tcp.Close() }()
	s, err := newSocket(tcp)
	if err != nil {
		t.Fatal(err)
	}
	stamp := time.Now().Add(-time.Hour)
	var inOrder, afterGap time.Duration
	err = s.raw.Control(func(fd uintptr) {
		inOrder = s.readableFor(fd, stamp.UnixMicro())
		s.gaps.Believes(stamp, 1) // the kernel's count now differs from the last that was seen, as after a loss
		afterGap = s.readableFor(fd, stamp.UnixMicro())
	})
	if err != nil || inOrder < time.Hour || afterGap >= time.Hour {
		t.Errorf("data waited %v in order, and %v after a gap: %v", inOrder, afterGap, err)
	}
}
