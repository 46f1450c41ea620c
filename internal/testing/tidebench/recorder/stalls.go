package recorder

import (
	"context"
	"net/http"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/history"
)

// watch finds when a node stands still, from a search's deadline until the returned function is called, by asking it
// for /readyz over and over. A ping is held up by whatever holds up a search from outside: a paused or starved node,
// the network, or this process. A planner that merely waits too long for its peers answers pings at once.
func (r *recorder) watch(ctx context.Context, s *history.Search) (stalls func() []history.Span) {
	const interval, shortest = 5 * time.Millisecond, 25 * history.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []history.Span)
	node, mirror, slow := s.Node, s.Mirror, shortest+s.Transit
	due := time.Now().Add(time.Duration(s.Options.DeadlineMS) * time.Millisecond)
	go func() {
		var found []history.Span
		// Every moment past the deadline lies in one step, even if this goroutine first runs after the reply.
		for last, pause, ended := r.log.At(due), time.Until(due), false; !ended; pause = interval {
			if clock.Sleep(ctx, pause) {
				r.send(ctx, r.client, &history.Call{Node: node, Mirror: mirror}, http.MethodGet, "/readyz", nil)
			}
			ended = ctx.Err() != nil
			now := r.log.Now()
			if now-last > slow {
				found = append(found, history.Span{From: last, To: now})
			}
			last = now
		}
		result <- found
	}()
	return func() []history.Span {
		cancel()
		return <-result
	}
}
