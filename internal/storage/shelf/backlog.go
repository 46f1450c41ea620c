package shelf

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// lagMemory is how long a shelf is believed to be behind. One that is gets many calls in that time.
	lagMemory = 500 * time.Millisecond
	// backlogEvery is how often the shelves' lags are compared.
	backlogEvery = 20 * time.Millisecond
)

// backlog follows how far an archive's shelves are behind.
type backlog struct {
	until           atomic.Int64 // none is after this
	median, countAt atomic.Int64
}

func (b *backlog) hear(p *peer, now, lag time.Duration) {
	if p.lag.Store(int64(lag)); lag > 0 {
		p.laggedAt.Store(int64(now))
		b.until.Store(int64(now + lagMemory))
	}
}

// Backlog returns the lag that most of the shelves have. A few that are behind turn away only the searches that need them,
// by their own prices. This tells the head, and so the alliance, when there is more work than its shelves can do.
func (c *Client) Backlog() time.Duration {
	b, now := &c.backlog, int64(c.host.Now())
	if now >= b.until.Load() {
		return 0
	}
	if due := b.countAt.Load(); now >= due && b.countAt.CompareAndSwap(due, now+int64(backlogEvery)) {
		var lags []int64
		for _, p := range c.latest.Load().peers {
			if lags = append(lags, 0); now-p.laggedAt.Load() < int64(lagMemory) {
				lags[len(lags)-1] = p.lag.Load()
			}
		}
		if slices.Sort(lags); len(lags) > 0 {
			b.median.Store(lags[(len(lags)-1)/2])
		}
	}
	return time.Duration(b.median.Load())
}
