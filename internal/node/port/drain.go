package port

import (
	"context"
	"net/http"
	"time"
)

// Drain stops the listener's server, and waits for its requests as long as any sends or receives, or is a write that the node works on.
// It gives up once none has for a time of patience, or when ctx ends.
func (l *Listener) Drain(ctx context.Context, srv *http.Server, patience time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		ticker := time.NewTicker(patience / 16)
		defer ticker.Stop()
		for last, still := l.progress(), time.Now(); ctx.Err() == nil && time.Since(still) < patience; <-ticker.C {
			if now := l.progress(); now != last || l.working.Load() > 0 {
				last, still = now, time.Now()
			}
		}
	}()
	err := srv.Shutdown(ctx)
	l.writers.Await(ctx) // the end of the process would reset those connections, and cut off replies that are on their way
	return err
}

// progress returns a number that changes whenever a connection reads or writes.
func (l *Listener) progress() uint64 { return l.bytesRead.Load() + l.writers.Progress() }

// Working says that a request waits for the node, and not for its client, until done is called.
func Working(r *http.Request) (done func()) {
	c := connOf(r)
	if c == nil {
		return func() {}
	}
	c.listener.working.Add(1)
	return func() { c.listener.working.Add(-1) }
}
