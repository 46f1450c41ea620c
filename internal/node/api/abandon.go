package api

import (
	"context"
	"net/http"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/search/ask"
)

// resetPoll is how often a connection is looked at while its client may have left.
const resetPoll = 50 * time.Millisecond

// whileWanted returns a context that ends if the client of a long search leaves. The caller calls done before it replies.
//
// A client that has only closed its sending half still listens, and nothing but sending to it tells the two apart.
// Every reply begins with the same byte. So that is sent early, and a client that has left answers it with a reset.
// Under TLS no byte is known in advance, and such a client is given the time of an ordinary search.
func whileWanted(r *http.Request, deadline time.Duration) (_ context.Context, done func()) {
	ctx := context.WithoutCancel(r.Context())
	c, ok := ctx.Value(clientKey{}).(*client)
	if !ok || deadline <= ask.DefaultDeadline {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(r.Context(), func() {
		defer cancel()
		if r.TLS != nil {
			clock.Sleep(ctx, ask.DefaultDeadline)
			return
		}
		for listens := c.beginReply(ctx); listens; {
			listens = clock.Sleep(ctx, resetPoll) && !inspect(c).closed
		}
	})
	return ctx, func() {
		stop()
		cancel()
	}
}

// beginReply sends the first byte of the next reply unless ctx has ended, and reports whether it did.
func (c *client) beginReply(ctx context.Context) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() == nil {
		n, _ := c.TCPConn.Write([]byte{'H'})
		c.begun = n == 1
	}
	return c.begun
}
