package arrival

import (
	"net"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAfterContentionAnIdleConnectionIsSeenEmptyWithoutAnyWrite(t *testing.T) {
	l := must(NewListener(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))))
	defer l.Close()
	client := must(net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)))
	defer client.Close()
	c, _, err := l.Take()
	defer must(c, err).Close()
	began := time.Now()
	seenEmpty := func() bool {
		c.in.noteEmpty(l.seenEmpty(c)) // as a read does
		c.in.mu.Lock()
		defer c.in.mu.Unlock()
		return c.in.empty.After(began)
	}
	for c.Contended(); !seenEmpty(); time.Sleep(watchEvery) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("nothing has looked at the connection")
		}
	}
}
