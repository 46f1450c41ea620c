package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// crowdedFrom is the wait for a core from which other work gives way to clients' requests. Giving way takes CPU too.
	crowdedFrom = Target / 4
	// leastPassage is how long other work goes on between two pauses, at least.
	leastPassage = time.Millisecond
	// peakMemory is the time in which the longest wait is forgotten. It holds the whole of a search.
	peakMemory = 2 * time.Second
)

// A process that is short of CPU must still reply by each search's deadline, if only with a refusal. Go runs goroutines
// in turn, so a search would stand behind every message, ask and task that waits. Instead those give way: one of them
// at a time goes to the back of the line, and the rest wait outside it. They then go on for half as long as that took,
// so a flood of requests cannot stop gossip or witnessing.

// passage is when other work must next give way.
type passage struct{ ends atomic.Int64 }

// MustGiveWay reports whether work that is no client's request must first let all that can run go ahead. The caller
// then calls GaveWay.
func (c *Controller) MustGiveWay(now, lag time.Duration) bool {
	return now >= time.Duration(c.passage.ends.Load()) && max(lag, c.longest.at(now)) >= crowdedFrom
}

// GaveWay takes the times between which other work stood back.
func (c *Controller) GaveWay(from, to time.Duration) {
	c.passage.ends.Store(int64(to + min(max((to-from)/2, leastPassage), Target)))
}

// TurnWaited notes how long after it was due a client's request got a core.
func (c *Controller) TurnWaited(now, waited time.Duration) { c.longest.add(now, min(waited, maxWait)) }

// peak is the longest recent wait. It is safe for concurrent use.
type peak struct {
	mu         sync.Mutex
	wait, came time.Duration
}

func (p *peak) add(now, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if wait >= p.atLocked(now) {
		p.wait, p.came = wait, now
	}
}

func (p *peak) at(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.atLocked(now)
}

func (p *peak) atLocked(now time.Duration) time.Duration {
	return time.Duration(float64(p.wait) * max(1-float64(max(now-p.came, 0))/float64(peakMemory), 0))
}
