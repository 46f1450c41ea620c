package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/search/ask"
)

const (
	// leaveWithin is how long after a search's deadline its records may be handed to the kernel.
	leaveWithin = ask.Hold - 10*time.Millisecond
	// maxGathered is the most that is offered to a socket at once. What it does not take follows as the client reads.
	maxGathered = 256 << 10
)

// client is one client's connection, beneath any TLS.
type client struct {
	*net.TCPConn
	raw     syscall.RawConn
	fd      uintptr
	number  uint64 // in the order of accepting, from 1
	lookout *lookout
	backlog *backlog
	in      inbound
	head    head

	mu       sync.Mutex
	gathered *bytes.Buffer // nil unless a reply is being gathered
	expires  time.Time     // of that reply
	begun    bool          // the first byte of the next reply has been sent
}

type clientKey struct{}

// withClient lets the requests of a connection find it.
func withClient(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, clientKey{}, beneathTLS(conn))
}

func beneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// sendRecords starts the reply that write makes with one large write, or hangs up if it has expired: a delete
// of one of its records may have been acknowledged since. Left to itself, net/http
// writes a page in pieces, and a starved process can wait seconds between them.
func sendRecords(w http.ResponseWriter, r *http.Request, expires time.Time, write func()) {
	if c, ok := r.Context().Value(clientKey{}).(*client); ok {
		c.mu.Lock()
		c.gathered, c.expires = takeBuffer(), expires
		c.mu.Unlock()
		defer startSending(w, r)
	}
	write()
}

// startSending hands the kernel all that has been written, and ends any gathering.
func startSending(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush() // a client that has left cannot be told
	if c, ok := r.Context().Value(clientKey{}).(*client); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.releaseLocked()
	}
}

func (c *client) Close() error {
	c.lookout.forget(c)
	return c.TCPConn.Close()
}

func (c *client) Write(p []byte) (int, error) {
	c.in.reply()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.begun && len(p) > 0 {
		c.begun = false
		n, err := c.writeLocked(p[1:])
		return n + 1, err
	}
	return c.writeLocked(p)
}

func (c *client) writeLocked(p []byte) (int, error) {
	if c.gathered != nil && c.gathered.Len()+len(p) <= maxGathered {
		return c.gathered.Write(p)
	}
	if err := c.releaseLocked(); err != nil {
		return 0, err
	}
	return c.TCPConn.Write(p)
}

func (c *client) releaseLocked() error {
	gathered := c.gathered
	if gathered == nil {
		return nil
	}
	c.gathered = nil
	defer returnBuffer(gathered)
	if time.Now().After(c.expires) {
		_ = c.Close() // so the write fails
	}
	_, err := c.TCPConn.Write(gathered.Bytes())
	return err
}
