package shelflink

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/sockets"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/transport/mtls"
)

// Listen opens a shelf's port.
func Listen(addr string) (net.Listener, error) {
	return sockets.ListenWith(&net.ListenConfig{KeepAliveConfig: keepAlive}, addr)
}

// Serve gives the calls that reach a listener to a shelf, until ctx ends. It closes the listener. Refused is told of each connection that was not let in.
func Serve(ctx context.Context, listener net.Listener, key ed25519.PrivateKey, s *server.Server, refused func(error)) error {
	cfg, err := mtls.Config(key, protocol, func(key ed25519.PublicKey) bool { return s.Allows(layout.Key(key)) })
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	cfg.DynamicRecordSizingDisabled = true
	var running sync.WaitGroup
	defer running.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			clock.Sleep(ctx, 100*time.Millisecond) // as when the process has no descriptor left
			continue
		}
		running.Go(func() {
			defer raw.Close()
			defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
			socket, err := newSocket(raw)
			conn := tls.Server(socket, cfg)
			greeting, cancel := context.WithTimeout(ctx, handshakeTime)
			defer cancel()
			if err == nil {
				err = conn.HandshakeContext(greeting)
			}
			if err != nil {
				refused(fmt.Errorf("%s: %w", raw.RemoteAddr(), err))
				return
			}
			serveCalls(conn, s)
		})
	}
	return nil
}

// serveCalls returns once the connection has failed, or its caller may no longer call.
func serveCalls(conn *tls.Conn, s *server.Server) {
	session, out, caller := s.Connect(), newOutbox(), layout.Key(mtls.Key(conn.ConnectionState()))
	defer session.Close()
	var mu sync.Mutex
	open := map[uint64]func(){} // what cancels each call
	take := func(call uint64) func() {
		mu.Lock()
		defer mu.Unlock()
		cancel := open[call]
		delete(open, call)
		return cancel
	}
	// A caller that hangs up is no fault of the shelf's.
	_ = out.exchange(conn, func(call uint64, request []byte) {
		if !s.Allows(caller) {
			_ = conn.NetConn().Close()
			return
		}
		if len(request) == 0 {
			if cancel := take(call); cancel != nil {
				cancel()
			}
			return
		}
		mu.Lock()
		open[call] = nil
		mu.Unlock()
		cancel := session.Handle(request, func(reply []byte) {
			if take(call); !out.put(call, reply) {
				_ = conn.NetConn().Close()
			}
			out.send()
		})
		mu.Lock()
		defer mu.Unlock()
		if _, unanswered := open[call]; unanswered {
			open[call] = cancel
		}
	})
	mu.Lock()
	defer mu.Unlock()
	for _, cancel := range open {
		cancel()
	}
}
