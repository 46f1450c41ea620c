package shelflink

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater/internal/transport/mtls"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestSendersNeverWaitForAReaderThatHasStalledAndLoseNothing(t *testing.T) {
	const senders, frames = 4, 100
	cfg := must(mtls.Config(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), protocol, func(ed25519.PublicKey) bool { return true }))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near := tls.Client(must(newSocket(must(net.Dial("tcp", listener.Addr().String())))), cfg)
	far := tls.Server(must(newSocket(must(listener.Accept()))), cfg)
	var running, sending sync.WaitGroup
	defer running.Wait()
	defer near.NetConn().Close()
	sending.Go(func() { must(0, far.Handshake()) })
	must(0, near.Handshake())
	sending.Wait()

	bodyOf := func(call uint64) []byte { return bytes.Repeat([]byte{byte(call)}, int(call*7919%(2*ownBytes))) }
	out, back := newOutbox(), newOutbox()
	running.Go(func() { _ = out.exchange(near, func(uint64, []byte) {}) })
	for sender := range uint64(senders) {
		sending.Go(func() {
			for call := sender * frames; call < (sender+1)*frames; call++ {
				out.putCall(call, bodyOf(call))
				out.send()
				time.Sleep(senders * quietAfter)
			}
		})
	}
	sending.Wait() // with far more than the kernel holds

	arrived := make(chan uint64, senders*frames)
	running.Go(func() {
		defer close(arrived)
		_ = back.exchange(far, func(call uint64, body []byte) {
			if arrived <- call; !bytes.Equal(body, bodyOf(call)) {
				t.Errorf("call %d has another body", call)
			}
		})
	})
	var next [senders]uint64
	for range senders * frames {
		call := <-arrived
		if next[call/frames]++; call%frames+1 != next[call/frames] {
			t.Fatalf("call %d came out of turn", call)
		}
	}
}
