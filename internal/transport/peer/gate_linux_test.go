package peer

import (
	"errors"
	"net"
	"testing"
	"time"
)

func TestNoHandshakeIsBegunWithADiallerThatIsAboutToGiveUp(t *testing.T) {
	t.Parallel()
	n := openAt(t, newAlliance(t, 2), 0, "127.0.0.1:0")
	defer func() { _ = n.Discard() }()
	dialled, err := net.Dial("tcp", n.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	time.Sleep(staleAfter + 100*time.Millisecond) // by the kernel's clock
	tcp, err := n.listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	if err := n.accept(tcp); !errors.Is(err, errStale) {
		t.Errorf("it ended with %v", err)
	}
}
