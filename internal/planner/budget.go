package planner

import (
	"sync"
	"time"

	"tidewater/internal/pace"
)

const (
	// narrow is the most asks of a search that does not count as broad.
	narrow = 64
	// lagMemory is the time over which other members' reports of their lag are averaged.
	lagMemory = 500 * time.Millisecond
)

var (
	// The network is congested when messages wait this long to be read. Broad
	// searches give way first, and that keeps the lag below the limit for narrow ones.
	broadLag  = 40 * time.Millisecond
	narrowLag = 80 * time.Millisecond
)

var (
	// broadAsks bounds what a stream of broad searches through one planner can
	// cost the others, which that planner's own lag may not show.
	broadAsks = pace.Limit{PerSecond: 50_000, Burst: 100_000}
	// congestedAsks lets an occasional search through, however congested the network.
	congestedAsks = pace.Limit{PerSecond: 10, Burst: 200}
)

// budget is the asks that a planner allows itself. It keeps no memory of
// congestion, so all is normal as soon as the lag is.
type budget struct {
	mu               sync.Mutex
	broad, congested pace.Bucket
}

// Lag returns how long messages have lately waited to be read, here or at the
// members asked. Those are mostly the popular ones, which run short of CPU first.
func (p *Planner) Lag(now time.Duration) time.Duration { return max(p.cfg.Lag(), p.lags.At(now)) }

// take returns how many asks may be sent: between need and want, or none.
func (b *budget) take(now, lag time.Duration, need, want int) int {
	limit, bucket := congestedAsks, &b.congested
	switch {
	case want <= narrow && lag <= narrowLag:
		return want
	case lag <= broadLag:
		limit, bucket = broadAsks, &b.broad
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, asks := range [...]int{want, max(need, min(want, narrow))} {
		if limit.Take(bucket, now, int64(asks)) {
			return asks
		}
	}
	return 0
}
