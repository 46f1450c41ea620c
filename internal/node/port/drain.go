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
		last := l.progress()
		awaitStill(ctx, patience, func() bool {
			before := last
			last = l.progress()
			return last != before || l.working.Load() > 0
		})
	}()
	err := srv.Shutdown(ctx)
	l.writers.Await(ctx) // the end of the process would reset those connections, and cut off replies that are on their way
	return err
}

// awaitStill returns once nothing has moved for a time of patience, or soon after ctx ends. It counts its looks
// and not the time, since nothing can move while the process itself stands still.
func awaitStill(ctx context.Context, patience time.Duration, moved func() bool) {
	const looks = 16
	ticker := time.NewTicker(patience / looks)
	defer ticker.Stop()
	for still := 0; still < looks && ctx.Err() == nil; {
		<-ticker.C
		if still++; moved() {
			still = 0
		}
	}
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
