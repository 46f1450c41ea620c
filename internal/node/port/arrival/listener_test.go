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
		c.in.mu.Lock()
		defer c.in.mu.Unlock()
		return c.in.empty.After(began)
	}
	for c.Contended(); !seenEmpty() && !l.seenEmpty(c).After(began); time.Sleep(watchEvery) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("nothing has looked at the connection")
		}
	}
	must(client.Write([]byte("PUT")))
	if must(c.Read(make([]byte, 1))); !seenEmpty() { // a read that leaves bytes cannot itself find the socket empty
		t.Error("the read has not learnt when the connection was empty")
	}
}
