package arrival

import (
	"net"
	"testing"
	"time"

	"tidewater/internal/node/port/socket"
)

func TestTheWatchSeesAnIdleConnectionEmptyBesideOneWithUnreadBytes(t *testing.T) {
	l := must(NewListener(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))))
	defer l.Close()
	connect := func() (net.Conn, *Conn) {
		client := must(net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)))
		c, _, err := l.Take()
		return client, must(c, err)
	}
	silent, idle := connect()
	defer silent.Close()
	defer idle.Close()
	sender, busy := connect()
	defer sender.Close()
	defer busy.Close()
	must(sender.Write([]byte("PUT")))
	if err := busy.raw.Read(socket.Readable); err != nil {
		t.Fatal(err)
	}

	before := time.Now()
	l.sweepUnlessJustSwept()
	if idle.in.empty.Before(before) {
		t.Error("the idle connection was not seen to be empty")
	}
	if busy.in.noticed.Before(before) {
		t.Error("the unread bytes were not noticed")
	}
}
