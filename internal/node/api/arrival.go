package api

import (
	"net/http"
	"time"

	"tidewater/internal/search/planner"
)

// arrival is what is known of when a request's head, or some other bytes, reached this machine.
// They may have lain in their socket since, while the process was paused or short of CPU.
type arrival struct {
	// They came no sooner than earliest, and no later than latest. Neither is a guess.
	earliest, latest time.Time
	// noticed is when the process first saw them.
	noticed time.Time
}

// clientOf returns the connection of a request, or nil if the handler is served by something other than Serve.
func clientOf(r *http.Request) *client {
	c, _ := r.Context().Value(clientKey{}).(*client)
	return c
}

// arrivalOf returns when the head of a request arrived.
func arrivalOf(r *http.Request) arrival {
	c := clientOf(r)
	if c == nil {
		now := time.Now()
		return arrival{now, now, now}
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return c.in.head
}

// receipt dates all that has been read of a request.
type receipt struct {
	// whole is when the last of it arrived. A deadline runs from then.
	whole time.Time
	// ready is when the node could first have begun on it: it was whole, and the request before it on
	// its connection had been answered. Only the time since then says that the node is short of CPU.
	ready time.Time
	// read is when the node had read it.
	read time.Time
	// wrote is when the last write before it on its connection had been served, or zero.
	wrote time.Time
}

func receiptOf(r *http.Request) receipt {
	c, now := clientOf(r), time.Now()
	if c == nil {
		return receipt{whole: now, ready: now, read: now}
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return receipt{c.in.last, later(c.in.last, c.in.idle), now, c.in.wrote}
}

// countFrom shortens a search's deadline by the time since it arrived, and returns when its records expire.
// Replies go in order, and a write has no deadline. A search that has spent all of its time behind one is given that time anew.
func countFrom(received receipt, req *planner.Request) (expires time.Time) {
	now, from := time.Now(), received.whole
	if received.wrote.After(from.Add(req.Deadline)) {
		from = received.wrote
	}
	req.Waited = max(received.read.Sub(received.ready), 0)
	req.Deadline = max(req.Deadline-now.Sub(from), 0)
	return now.Add(req.Deadline + leaveWithin)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func sooner(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
