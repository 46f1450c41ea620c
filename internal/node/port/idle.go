package port

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// leastIdle is how long a connection must have waited for a request to be closed for room.
const leastIdle = time.Second

// crowd closes the idlest connections of a server that has too many.
type crowd struct {
	most int

	mu    sync.Mutex
	open  map[net.Conn]*list.Element // nil while it has a request
	idle  list.List                  // of idler, the idlest first
	again *time.Timer
}

type idler struct {
	conn  net.Conn
	since time.Time
}

// mostConnections leaves half of the process's descriptors to its files and its links.
func mostConnections() int {
	limit := unix.Rlimit{Cur: 2 * reservedDescriptors}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for a bad argument
	return int(min(limit.Cur/2, reservedDescriptors))
}

func closeIdlest(srv *http.Server, most int) {
	c, next := &crowd{most: most, open: map[net.Conn]*list.Element{}}, srv.ConnState
	srv.ConnState = func(served net.Conn, state http.ConnState) {
		next(served, state)
		if c.note(beneathTLS(served), state); state == http.StateNew || state == http.StateIdle {
			c.makeRoom()
		}
	}
}

func (c *crowd) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.open[conn]; place != nil {
		c.idle.Remove(place)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		c.open[conn] = c.idle.PushBack(idler{conn, time.Now()})
	case http.StateActive:
		c.open[conn] = nil
	case http.StateClosed, http.StateHijacked:
		delete(c.open, conn)
	}
}

func (c *crowd) makeRoom() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.open) > c.most && c.idle.Len() > 0 {
		idlest := c.idle.Front().Value.(idler)
		if wait := leastIdle - time.Since(idlest.since); wait > 0 {
			if c.again != nil {
				c.again.Stop()
			}
			c.again = time.AfterFunc(wait, c.makeRoom)
			return
		}
		c.idle.Remove(c.idle.Front())
		delete(c.open, idlest.conn)
		go idlest.conn.Close() // which may wait for its last reply to arrive
	}
}
