package mirror

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"sync"
	"testing"
	"time"
)

func TestACopyOfTheMirrorDoesNotTakeItsLink(t *testing.T) {
	nodePublic, nodeKey, _ := ed25519.GenerateKey(nil)
	mirrorPublic, mirrorKey, _ := ed25519.GenerateKey(nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	defer listener.Close()
	changed, refused := make(chan struct{}, 8), make(chan struct{}, 8)
	node := &Link{Keys: Keys{nodeKey, mirrorPublic}, End: &Port{wake: func() { changed <- struct{}{} }}, KeepsFirst: true}
	running.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			running.Go(func() {
				if errors.Is(Serve(t.Context(), conn, node), errSecondMirror) {
					refused <- struct{}{}
				}
			})
		}
	})
	connects := func(ctx context.Context) bool {
		mirror := &Link{Keys: Keys{mirrorKey, nodePublic}, End: &Port{wake: func() {}}}
		running.Go(func() {
			_ = mirror.dialOnce(ctx, func(context.Context) (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) })
		})
		select {
		case <-changed:
			return true
		case <-refused:
		case <-time.After(time.Minute):
			t.Fatal("the node neither took nor refused a connection")
		}
		return false
	}
	first, stop := context.WithCancel(t.Context())
	defer stop()
	if !connects(first) || connects(t.Context()) {
		t.Fatal("the node did not keep to the first mirror")
	}
	stop()
	if <-changed; !connects(t.Context()) {
		t.Error("the node refused a mirror after the first had stopped")
	}
}
