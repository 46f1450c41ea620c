package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// longTurn is a single wait for a core of which a search, with the default deadline, can bear only two.
	longTurn = 300 * time.Millisecond
	// ampleShare is the part of a core from which a process does not give way. Its waits then come from its own long work,
	// which runs in turns of 10 ms. Each message and ask would stand behind several of those, and be refused for the delay.
	ampleShare = 0.5
	// leastPassage is how long other work goes on between two pauses, at least.
	leastPassage = time.Millisecond
	// kernelTurn is about how long the kernel lets a thread run while others wait.
	kernelTurn = 3 * time.Millisecond
	// peakMemory is the time in which the longest wait is forgotten. It holds the whole of a search.
	peakMemory = 2 * time.Second
)

// A process that is short of CPU must still reply by each search's deadline, if only with a refusal. Go runs goroutines
// in turn, so a search would stand behind every message, ask and task that waits. Instead those give way: one of them
// at a time goes to the back of the line, and the rest wait outside it. They then go on for half as long as that took,
// so a flood of requests cannot stop gossip or witnessing.
//
// That delays the asks of searches which were let in, so it begins only above the waits that the price lets stand.

// passage is when other work must next give way.
type passage struct {
	ends atomic.Int64
	// moved is when a client's request, or work that had given way, last came to the head of the line.
	moved atomic.Int64
	// Until these times a search or an ask, and a write, count as having come lately.
	searching, writing atomic.Int64
}

func (p *passage) noteSearch(now time.Duration) { p.searching.Store(int64(now + peakMemory)) }

// MustGiveWay reports whether work that is no client's request must first let all that can run go ahead. The caller
// then calls GaveWay. Share returns how many cores the process has lately had.
func (c *Controller) MustGiveWay(now, lag time.Duration, share func(now time.Duration) float64) bool {
	ends := time.Duration(c.passage.ends.Load())
	// Among writes alone there is no deadline to save, and their witnessing would stand behind further writes.
	// But the first search may be in the line unseen, so work stands back once in a while to look.
	if now < time.Duration(c.passage.writing.Load()) && now >= time.Duration(c.passage.searching.Load()) {
		return now >= ends+stillness && c.longest.at(now) >= brief && share(now) < ampleShare
	}
	return now >= ends && (lag >= ownTarget || c.longest.at(now) >= behind || c.stoodStill(now)) && share(now) < ampleShare
}

// stoodStill reports whether the line has not been seen to move for a while, at a node that has lately had to wait.
// A process that gets no core takes no readings, and its means fall as if it were idle.
func (c *Controller) stoodStill(now time.Duration) bool {
	return now-time.Duration(c.passage.moved.Load()) >= ownTarget && c.longest.at(now) >= brief
}

// hadTurn notes that something has come to the head of the line, after a wait.
func (c *Controller) hadTurn(now, waited time.Duration) {
	c.passage.moved.Store(int64(now))
	c.longest.add(now, min(waited, maxWait))
}

// DeadlinesAtStake reports whether even messages may have to give way. That is the last resort: searches wait for
// them, and a reader that stands back adds to the lag, which raises the price.
func (c *Controller) DeadlinesAtStake(now, lag time.Duration) bool {
	return lag >= behind || c.longest.at(now) >= longTurn
}

// GaveWay takes the times between which other work stood back.
func (c *Controller) GaveWay(from, to time.Duration) {
	c.passage.ends.Store(int64(to + min(max((to-from)/2, leastPassage), Target)))
	c.hadTurn(to, to-from)
}

// TurnWaited notes how long after it was due a search got a core.
func (c *Controller) TurnWaited(now, waited time.Duration) {
	c.passage.noteSearch(now)
	c.hadTurn(now, waited)
}

// WriteWaited is TurnWaited for a client's write.
func (c *Controller) WriteWaited(now, waited time.Duration) {
	c.passage.writing.Store(int64(now + peakMemory))
	c.hadTurn(now, waited)
}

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
