package arrival

import (
	"net"
	"testing"
	"time"

	"tidewater/internal/node/port/socket"
)

func TestTheWatchTakesNoSocketWithUnreadBytesForEmpty(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	l, err := NewListener(tcp)
	check(err)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	check(err)
	defer client.Close()
	c, _, err := l.Take()
	check(err)
	defer c.Close()

	before := time.Now()
	l.sweepUnlessJustSwept()
	empty := l.seenEmpty(c)
	if empty.Before(before) {
		t.Fatal("an idle connection was not seen to be empty")
	}
	_, err = client.Write([]byte("PUT"))
	check(err)
	check(c.raw.Read(socket.Readable))
	if l.sweepUnlessJustSwept(); l.seenEmpty(c).After(empty) {
		t.Error("a connection with unread bytes was seen to be empty")
	}
	if newer := (&Conn{joined: time.Now()}); !l.seenEmpty(newer).IsZero() {
		t.Error("a connection was seen to be empty before it was watched")
	}
}
