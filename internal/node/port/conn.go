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
	relays   atomic.Pointer[bool] // see Relayed
}

type connKey struct{}

// withConn lets the requests of a connection find it.
func withConn(ctx context.Context, served net.Conn) context.Context {
	plain := beneathTLS(served)
	if c, ok := plain.(*conn); ok {
		if c.limit.patience = ctx.Value(http.ServerContextKey).(*http.Server).WriteTimeout; plain != served {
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

// Relayed is socket.Relays for the connection of a request. The kernel is asked once.
func Relayed(r *http.Request) bool {
	c := connOf(r)
	if c != nil && c.relays.Load() == nil {
		c.relays.Store(new(socket.Relays(c)))
	}
	return c != nil && *c.relays.Load()
}

// RelayedVisitor is socket.RelaysVisitor for the connection of a request. The kernel is asked each time, since a proxy uses one connection for many clients.
func RelayedVisitor(r *http.Request) bool {
	c := connOf(r)
	return c != nil && socket.RelaysVisitor(c)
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
