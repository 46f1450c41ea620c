package socket

import (
	"net"
	"os"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// connect returns both ends of a connection to a new listener.
func connect(t *testing.T, from *net.TCPAddr, to string) (client *net.TCPConn, served net.Conn) {
	listener := must(net.Listen("tcp", to))
	client = must(net.DialTCP("tcp", from, listener.Addr().(*net.TCPAddr)))
	served = must(listener.Accept())
	t.Cleanup(func() {
		listener.Close()
		served.Close()
		client.Close()
	})
	return client, served
}

func TestASenderIsKnownAmongConnectionsWithItsPorts(t *testing.T) {
	first, served := connect(t, &net.TCPAddr{IP: net.IPv4(127, 0, 9, 1)}, "127.0.9.2:0")
	_, port, _ := net.SplitHostPort(served.LocalAddr().String())
	_, twin := connect(t, &net.TCPAddr{IP: net.IPv4(127, 0, 9, 3), Port: first.LocalAddr().(*net.TCPAddr).Port}, "127.0.9.4:"+port)
	first.Close()
	if sender := SenderOf(twin); sender.err != nil || int(sender.uid) != os.Geteuid() {
		t.Errorf("the open connection is from %+v", sender)
	}
	if _, err := SenderOf(served).Relays(); err == nil {
		t.Error("a connection that its sender has closed passes for a local program's")
	}
}

func TestASenderThatHasStoppedSendingIsKnown(t *testing.T) {
	client, served := connect(t, nil, "127.0.0.1:0")
	must(0, client.CloseWrite())
	if relays, err := SenderOf(served).Relays(); relays || err != nil {
		t.Errorf("it relays: %t, %v", relays, err)
	}
}
