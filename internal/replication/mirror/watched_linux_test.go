package mirror

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

func TestAnUploadThatMovesEndsASilence(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	near, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	defer near.Close()
	far, err := listener.Accept()
	must(t, err)
	defer far.Close()

	w := &watched{Conn: near}
	running.Go(func() { _, _ = w.Read(make([]byte, 1)) })
	running.Go(func() {
		for chunk, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = w.Write(chunk)
		}
	})
	await := func(what string, holds func() bool) {
		for end := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("never happened:", what)
			}
		}
	}
	await("the read waits", func() bool { return w.silentSince() != nil })
	began := time.Now()
	await("the silence begins anew", func() bool {
		since := w.silentSince()
		_, err := io.CopyN(io.Discard, far, 64<<10)
		must(t, err)
		return since != nil && since.After(began)
	})
}
