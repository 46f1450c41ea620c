// Package arrival tells when the requests of an HTTP server reached its machine, which may be long before the process
// reads them. Deadlines run from then, and writes are ordered by it.
//
// Bytes arrived after their socket was last seen empty, and before they were first seen. A Conn learns both from its own
// reads and the kernel's stamps, and a Listener from its sweeps of all connections.
package arrival

import (
	"time"

	"tidewater/internal/base/clock"
)

// Window is what is known of when a request's head, or some other bytes, reached this machine.
// They may have lain in their socket since, while the process was paused or short of CPU.
type Window struct {
	// They came no sooner than Earliest, and no later than Latest. Neither is a guess.
	Earliest, Latest time.Time
	// Noticed is when the process first saw them.
	Noticed time.Time
}

// Receipt dates all that has been read of a request.
type Receipt struct {
	// Whole is when the last of it arrived. A deadline runs from then.
	Whole time.Time
	// Ready is when the node could first have begun on it: it was whole, and the request before it on
	// its connection had been answered. Only the time since then says that the node is short of CPU.
	Ready time.Time
	// Read is when the node had read it.
	Read time.Time
	// Wrote is when the last write before it on its connection had been served, or zero.
	Wrote time.Time
}

// Start returns the moment from which a deadline runs. Replies go in order, and a write has no deadline. So a request
// that has spent all of its time behind one is given that time anew.
func (r Receipt) Start(deadline time.Duration) time.Time {
	if r.Wrote.After(r.Whole.Add(deadline)) {
		return r.Wrote
	}
	return r.Whole
}

// Receipt dates what has been read of the request that is being served.
func (c *Conn) Receipt() Receipt {
	now := time.Now()
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return Receipt{c.in.last, clock.Later(c.in.last, c.in.idle), now, c.in.wrote}
}

// Head returns when the head of the request that is being served arrived.
func (c *Conn) Head() Window {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return c.in.head
}
