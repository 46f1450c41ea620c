package api

import (
	"context"
	"net/http"
	"time"
)

const (
	// A node that is stopping cuts its requests off once none has got anywhere for stillFor, which outlasts the longest search.
	stillFor = 11 * time.Second
	// longestDrain outlasts the longest upload, and its wait for witnesses.
	longestDrain = uploadTime + 2*time.Minute
)

// drain stops a server, and waits for its requests as long as any sends or receives, or is a write that the node works on.
func drain(ctx context.Context, srv *http.Server, l *lookout, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestDrain)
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
	// The end of the process would reset these connections, and cut off replies that are on their way.
	for l.delivering.Load() > 0 && ctx.Err() == nil {
		time.Sleep(leastDeliveryPoll)
	}
	return err
}

// progress returns a number that changes whenever a connection reads or writes.
func (l *lookout) progress() (sum uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.clients {
		sum += c.moved.Load()
	}
	return sum
}

// working says that a request waits for the node, and not for its client, until done is called.
func working(r *http.Request) (done func()) {
	c := clientOf(r)
	if c == nil {
		return func() {}
	}
	c.lookout.working.Add(1)
	return func() { c.lookout.working.Add(-1) }
}
