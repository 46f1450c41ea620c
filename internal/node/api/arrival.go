package api

import (
	"net/http"
	"syscall"
	"time"

	"tidewater/internal/search/planner"
)

// socketState is what the kernel knows of a socket.
type socketState struct {
	// quiet is how long, at least, a connection has received nothing. Setting the machine's clock does not affect it.
	quiet  time.Duration
	hungUp bool // the other end has stopped sending
	closed bool // nor can anything be sent to it
	queued int  // connections that a listener has yet to accept
}

func socketOf(r *http.Request) socketState {
	if conn, ok := r.Context().Value(clientKey{}).(syscall.Conn); ok {
		return inspect(conn)
	}
	return socketState{}
}

// arrival returns when a request reached this machine. It may have lain in its
// socket since, while the process was paused or short of CPU.
func arrival(r *http.Request) time.Time {
	now := time.Now() // first, or a pause just after the kernel's answer would be left out
	return now.Add(-socketOf(r).quiet)
}

// shortWait is how long a request may lie in its socket before the node counts as having stood still.
const shortWait = 100 * time.Millisecond

// countFrom shortens a search's deadline by the time since it arrived, and returns when its records expire.
func countFrom(arrived time.Time, req *planner.Request) (expires time.Time) {
	now := time.Now()
	req.Waited = now.Sub(arrived)
	req.Deadline = max(req.Deadline-req.Waited, 0)
	return now.Add(req.Deadline + leaveWithin)
}
