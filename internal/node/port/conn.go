// Package port is the node's listener for clients. It joins the dating of requests (arrival) and the sending of records
// (delivery) into the connections of an http.Server, and gives handlers what they need of a request's connection.
// Each function that takes a request also takes one that came through another server, and then does what it can.
package port

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"

	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/port/delivery"
	"tidewater/internal/node/port/socket"
)

// conn is one client's connection, beneath any TLS.
type conn struct {
	*arrival.Conn
	out      *delivery.Writer
	listener *Listener
	head     head
	limit    writeLimit
	secure   *tls.Conn // nil unless it carries TLS
	sender   atomic.Pointer[socket.Sender]
}

type connKey struct{}

// withConn lets the requests of a connection find it.
func withConn(ctx context.Context, served net.Conn) context.Context {
	plain := beneathTLS(served)
	if c, ok := plain.(*conn); ok {
		if c.limit.patience = ctx.Value(http.ServerContextKey).(*http.Server).WriteTimeout; plain != served {
			c.secure, _ = served.(*tls.Conn)
			c.CarriesTLS()
		}
	}
	return context.WithValue(ctx, connKey{}, plain)
}

// connOf returns the connection of a request, or nil if it came through another server.
func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

// SenderOf returns the account that sent a request from this machine. The kernel is asked once for a connection.
func SenderOf(r *http.Request) socket.Sender {
	c := connOf(r)
	if c == nil {
		return socket.Sender{}
	}
	if c.sender.Load() == nil {
		c.sender.Store(new(socket.SenderOf(c)))
	}
	return *c.sender.Load()
}

func beneathTLS(served net.Conn) net.Conn {
	if secure, ok := served.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return served
}

func (c *conn) Close() error {
	c.Forget()
	return c.out.Close()
}
