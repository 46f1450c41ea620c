// Package logs bounds the log lines that a client, a member or a broken disk could cause without end.
package logs

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tidewater/internal/base/ratelimit"
)

// perMessage allows ten lines at once, and then one in five seconds. Each line costs lineCost.
var perMessage = ratelimit.Limit{PerSecond: 1, Burst: 10 * lineCost}

const lineCost = 5

// Bounded returns a logger that limits the rate of each message by itself, so that a flood of one kind hides no other.
// A line that follows some that were left out counts them as "omitted". Messages must be constants.
func Bounded(log *slog.Logger) *slog.Logger {
	return slog.New(bounded{log.Handler(), &limits{began: time.Now(), of: map[string]*limit{}}})
}

type bounded struct {
	slog.Handler
	*limits
}

type limits struct {
	began time.Time
	mu    sync.Mutex
	of    map[string]*limit
}

type limit struct {
	bucket  ratelimit.Bucket
	omitted int
}

func (b bounded) Handle(ctx context.Context, line slog.Record) error {
	omitted, ok := b.admit(line.Message)
	if !ok {
		return nil
	}
	if omitted > 0 {
		line.AddAttrs(slog.Int("omitted", omitted))
	}
	return b.Handler.Handle(ctx, line)
}

func (ls *limits) admit(message string) (omitted int, ok bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.of[message]
	if l == nil {
		l = new(limit)
		ls.of[message] = l
	}
	if !perMessage.Take(&l.bucket, time.Since(ls.began), lineCost) {
		l.omitted++
		return 0, false
	}
	omitted, l.omitted = l.omitted, 0
	return omitted, true
}

func (b bounded) WithAttrs(attrs []slog.Attr) slog.Handler {
	return bounded{b.Handler.WithAttrs(attrs), b.limits}
}

func (b bounded) WithGroup(name string) slog.Handler {
	return bounded{b.Handler.WithGroup(name), b.limits}
}
