package port

import (
	"context"
	"net/http"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/node/port/socket"
	"tidewater/internal/transport/ask"
)

// resetPoll is how often a connection is looked at while its client may have left.
const resetPoll = 50 * time.Millisecond

// WhileWanted returns a context that ends if the client of a long search leaves. The caller calls done before it replies.
//
// A client that has only closed its sending half still listens, and nothing but sending to it tells the two apart.
// Every reply begins with the same byte. So that is sent early, and a client that has left answers it with a reset.
// Under TLS no byte is known in advance, and such a client is given the time of an ordinary search.
func WhileWanted(r *http.Request, deadline time.Duration) (_ context.Context, done func()) {
	ctx := context.WithoutCancel(r.Context())
	c, ok := ctx.Value(connKey{}).(*conn)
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
		for listens := c.out.BeginReply(ctx, 'H'); listens; {
			listens = clock.Sleep(ctx, resetPoll) && !socket.Inspect(c).Closed
		}
	})
	return ctx, func() {
		stop()
		cancel()
	}
}
