package mirror

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// It runs on virtual time, since a first mirror whose ping is half a second late counts as gone.
func TestACopyOfTheMirrorDoesNotTakeItsLink(t *testing.T) { synctest.Test(t, copyOfTheMirrorDials) }

func copyOfTheMirrorDials(t *testing.T) {
	nodePublic, nodeKey, _ := ed25519.GenerateKey(nil)
	mirrorPublic, mirrorKey, _ := ed25519.GenerateKey(nil)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	changed, refused := make(chan struct{}, 8), make(chan struct{}, 8)
	node := &Link{Keys: Keys{nodeKey, mirrorPublic}, End: &Port{wake: func() { changed <- struct{}{} }}, KeepsFirst: true}
	dial := func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		running.Go(func() {
			if errors.Is(Serve(t.Context(), far, node), errSecondMirror) {
				refused <- struct{}{}
			}
		})
		return near, nil
	}
	connects := func(ctx context.Context) bool {
		mirror := &Link{Keys: Keys{mirrorKey, nodePublic}, End: &Port{wake: func() {}}}
		running.Go(func() { _ = mirror.dialOnce(ctx, dial) })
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

// This is expected to fail. A mirror that has two connections for a moment hangs up one.
func TestKnownOwnConnectionThatPassesForACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodePublic, nodeKey, _ := ed25519.GenerateKey(nil)
		mirrorPublic, mirrorKey, _ := ed25519.GenerateKey(nil)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		node := &Link{Keys: Keys{nodeKey, mirrorPublic}, End: &Port{wake: func() {}}, KeepsFirst: true}
		mirror := &Link{Keys: Keys{mirrorKey, nodePublic}, End: &Port{wake: func() {}}}
		served := make(chan error, 64)
		dial := func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			running.Go(func() { served <- Serve(t.Context(), far, node) })
			return near, nil
		}
		running.Go(func() { _ = mirror.dialOnce(t.Context(), dial) })
		synctest.Wait()
		second, hangUp := context.WithCancel(t.Context())
		_, err := mirror.connect(second, dial, label{Link: newLabel().Link})
		if hangUp(); err != nil || !errors.Is(<-served, errSecondMirror) {
			t.Fatal("this known bug no longer shows: take it out of docs/known-issues.md", err)
		}
	})
}
