package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// client is one client's connection, beneath any TLS.
type client struct {
	*net.TCPConn
	raw    syscall.RawConn
	fd     uintptr
	number uint64 // in the order of accepting, from 1
	// windowKnown says that the kernel tells how much the client has room for.
	windowKnown bool
	lookout     *lookout
	backlog     *backlog
	in          inbound
	moved       atomic.Uint64 // grows with each read and write
	head        head
	out         outbound

	mu       sync.Mutex
	gathered *bytes.Buffer // nil unless a reply is being gathered
	permit   permit        // nil unless the reply has records
	begun    bool          // the first byte of the next reply has been sent
}

type clientKey struct{}

// withClient lets the requests of a connection find it.
func withClient(ctx context.Context, conn net.Conn) context.Context {
	plain := beneathTLS(conn)
	if c, ok := plain.(*client); ok && plain != conn {
		c.in.records = new(tlsRecords) // nothing has been read yet
	}
	return context.WithValue(ctx, clientKey{}, plain)
}

func beneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

func (c *client) Close() error {
	c.lookout.forget(c)
	return c.closeUnlessFollowed()
}

func (c *client) Write(p []byte) (int, error) {
	c.in.reply()
	c.moved.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.begun && len(p) > 0 {
		c.begun = false
		n, err := c.writeLocked(p[1:])
		return n + 1, err
	}
	return c.writeLocked(p)
}
