package planner

import (
	"math"
	"sync"
	"time"
)

const (
	// The rate of asks that a planner allows itself lies between these, a second.
	maxAskRate = 200_000
	minAskRate = 10
	// burstTime is how long an unused rate is saved up.
	burstTime = 2 * time.Second
	// narrow is the most asks of a search that may borrow against the future.
	narrow = 64
	// congested is the queueing delay, common to all asks, at which the rate is cut.
	congested = 30 * time.Millisecond
	// cutEvery spaces the cuts, so that one takes effect before the next.
	cutEvery = 250 * time.Millisecond
	// doubling is the time in which the rate doubles while nothing is congested.
	doubling = time.Second
)

// budget is the rate of asks that a planner allows itself. On an idle network it
// allows nearly anything. When asks to every node are delayed alike, the cause is
// something that all planners share, and each cuts its rate below what it was using.
//
// A broad search must have its asks saved up, while a narrow one may borrow them.
// So a stream of broad searches is refused first, and crowds out nothing.
type budget struct {
	mu      sync.Mutex
	at      time.Duration // when the rest was brought up to date
	rate    float64       // zero until first used
	saved   float64       // negative when borrowed
	used    float64       // smoothed asks a second
	queued  time.Duration // smoothed common delay
	lastCut time.Duration
}

func (b *budget) advance(now time.Duration) {
	if b.rate == 0 {
		b.at, b.rate, b.saved = now, maxAskRate, maxAskRate*burstTime.Seconds()
	}
	dt := max(now-b.at, 0).Seconds()
	b.at = max(b.at, now)
	b.used *= math.Exp2(-dt / 2)
	if now-b.lastCut > 2*cutEvery {
		b.rate = min(b.rate*math.Exp2(dt/doubling.Seconds()), maxAskRate)
	}
	b.saved = min(b.saved+b.rate*dt, b.rate*burstTime.Seconds())
}

// take returns how many asks may be sent: between need and want, or none.
func (b *budget) take(now time.Duration, need, want int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	allowed := min(want, int(max(b.saved, 0)))
	if want <= narrow && b.saved > -narrow {
		allowed = want
	}
	if allowed < need {
		return 0
	}
	b.saved -= float64(allowed)
	b.used += float64(allowed) * math.Ln2 / 2
	return allowed
}

func (b *budget) takeAll(now time.Duration, n int) bool { return b.take(now, n, n) == n }

// observe takes the common delay that a search met, or a negative one for no reading.
func (b *budget) observe(now, delay time.Duration) {
	if delay < 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now)
	// Capped, so that a single pause of this process is not taken for congestion.
	b.queued += (min(delay, 3*congested) - b.queued) / 4
	if b.queued > congested && delay > congested && now-b.lastCut > cutEvery {
		b.rate = max(min(b.rate, b.used)*0.7, minAskRate)
		b.saved = min(b.saved, b.rate*burstTime.Seconds())
		b.lastCut = now
	}
}

func (b *budget) delay() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queued
}

// AskRate returns the asks a second that the planner allowed itself when last it searched.
func (p *Planner) AskRate() float64 {
	p.budget.mu.Lock()
	defer p.budget.mu.Unlock()
	return p.budget.rate
}
