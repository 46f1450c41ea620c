package invite

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"time"

	"tidewater/internal/base/clock"
)

// protocol is the name that both ends give in the handshake.
const protocol = "tidewater-invite/1"

const (
	handshakeTime = 10 * time.Second
	retryEvery    = time.Second
)

func dial(ctx context.Context, addr string, config *tls.Config) (net.Conn, error) {
	return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTime}, Config: config}).DialContext(ctx, "tcp", addr)
}

// keepDialling returns the first connection to addr that passes the handshake.
func keepDialling(ctx context.Context, addr string, config *tls.Config) (net.Conn, error) {
	for clock.Sleep(ctx, retryEvery) {
		if conn, err := dial(ctx, addr, config); err == nil {
			return conn, nil
		}
	}
	return nil, ctx.Err()
}

// callers has the connections to a port that have passed the handshake.
type callers <-chan net.Conn

// accept takes connections until ctx ends, and the listener is closed. Each has its own handshake, so a silent stranger holds up nobody.
func accept(ctx context.Context, listener net.Listener, config *tls.Config) callers {
	known := make(chan net.Conn)
	greet := func(conn *tls.Conn) {
		brief, cancel := context.WithTimeout(ctx, handshakeTime)
		defer cancel()
		if conn.HandshakeContext(brief) == nil {
			select {
			case known <- conn:
				return
			case <-ctx.Done():
			}
		}
		_ = conn.Close()
	}
	go func() {
		for {
			if conn, err := listener.Accept(); err == nil {
				go greet(tls.Server(conn, config))
			} else if !clock.Sleep(ctx, retryEvery) {
				return
			}
		}
	}()
	return known
}

func (c callers) next(ctx context.Context) (net.Conn, error) {
	select {
	case conn := <-c:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// talk is a stream of JSON values each way.
type talk struct {
	*json.Encoder
	*json.Decoder
	end func()
}

// newTalk reads at most limit bytes from conn, and closes it when ctx or the talk ends.
func newTalk(ctx context.Context, conn net.Conn, limit int64) talk {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	return talk{json.NewEncoder(conn), json.NewDecoder(io.LimitReader(conn, limit)), func() { stop(); _ = conn.Close() }}
}
