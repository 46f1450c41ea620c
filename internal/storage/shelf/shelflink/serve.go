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
	"tidewater/internal/storage/shelf"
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

// openCalls is those of one connection that have yet to be answered. It is safe for concurrent use.
type openCalls struct {
	mu        sync.Mutex
	cancels   map[uint64]func()
	unhurried int
}

// add opens a call that nothing can cancel yet.
func (o *openCalls) add(call uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, open := o.cancels[call]; !open && isUnhurried(call) {
		o.unhurried++
	}
	o.cancels[call] = func() {}
}

func (o *openCalls) setCancel(call uint64, cancel func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, open := o.cancels[call]; open {
		o.cancels[call] = cancel
	}
}

// end returns what cancels a call, if it was open, and how long its reply may wait for those of others.
func (o *openCalls) end(call uint64) (cancel func(), wait time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	cancel = o.cancels[call]
	if delete(o.cancels, call); cancel != nil && isUnhurried(call) {
		o.unhurried--
	}
	if isUnhurried(call) && o.unhurried > 0 {
		wait = shelf.ReplyLinger
	}
	return cancel, wait
}

func (o *openCalls) cancelAll() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, cancel := range o.cancels {
		cancel()
	}
}

// serveCalls returns once the connection has failed, or its caller may no longer call.
func serveCalls(conn *tls.Conn, s *server.Server) {
	session, out, caller := s.Connect(), newOutbox(), layout.Key(mtls.Key(conn.ConnectionState()))
	defer session.Close()
	open := openCalls{cancels: map[uint64]func(){}}
	defer open.cancelAll()
	// A caller that hangs up is no fault of the shelf's.
	_ = out.exchange(conn, func(call uint64, request []byte) {
		if !s.Allows(caller) {
			_ = conn.NetConn().Close()
			return
		}
		if len(request) == 0 {
			if cancel, _ := open.end(call); cancel != nil {
				cancel()
			}
			return
		}
		open.add(call)
		open.setCancel(call, session.Handle(request, func(reply []byte) {
			if _, wait := open.end(call); !out.put(call, reply, wait) {
				_ = conn.NetConn().Close()
			}
			out.send()
		}))
	})
}
