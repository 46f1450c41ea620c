package port

import (
	"slices"
	"sync"
	"time"
)

// A reply may take any time, as long as each pieceSize of it leaves within the server's WriteTimeout.
const pieceSize = 1 << 20

// writeLimit is the deadline of a connection's writes.
type writeLimit struct {
	mu       sync.Mutex
	patience time.Duration // the server's WriteTimeout
	// movable is the deadline, or zero if there is none or it is a near one, by which a reply is cut off.
	movable time.Time
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	l := &c.limit
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.movable = t; time.Until(t) < l.patience/2 {
		l.movable = time.Time{}
	}
	return c.Conn.SetWriteDeadline(t)
}

func (c *conn) moveDeadline() {
	l := &c.limit
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.movable.IsZero() && time.Until(l.movable) < l.patience*9/10 {
		l.movable = time.Now().Add(l.patience)
		_ = c.TCPConn.SetWriteDeadline(l.movable) // after any failure, the write fails too
	}
}

func (c *conn) Write(p []byte) (sent int, _ error) {
	c.Replying()
	for piece := range slices.Chunk(p, pieceSize) {
		c.moveDeadline()
		n, err := c.out.Write(piece)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}
