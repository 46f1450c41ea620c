package mirror

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestALinkIsNotSilentWhileBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		var link Link
		socket := &watched{Conn: near}
		link.present.Store(&carried{Conn: socket})
		go func() { _ = readAll(socket, nil, func([]byte) { t.Error("the message is not whole") }) }()
		for _, bytes := range []string{"\x00\x01\x00\x00", "a", "long", "message"} {
			if _, err := io.WriteString(far, bytes); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Second); link.Silence() != time.Second {
				t.Errorf("a second after %q, the link has been silent for %v", bytes, link.Silence())
			}
		}
	})
}
