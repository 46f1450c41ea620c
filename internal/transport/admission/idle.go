package admission

import (
	"math"
	"time"
)

// A slow machine has long waits however little it has to do, and refusing that little would not shorten them. So a node
// is taken to be merely slow while the other members are calm, and its asks take little of its time.
const (
	// calmLag is the most that the median lag may be, of at least calmSeats other members that were heard within calmMemory.
	calmLag, calmSeats, calmMemory = time.Millisecond, 3, 10 * time.Second
	// littleWork is the most of a core that asks may take, as a mean over workMemory.
	littleWork, workMemory = 0.1, 500 * time.Millisecond
	// overhead is what an ask costs beyond its own time: its messages and a wake-up.
	overhead = 100 * time.Microsecond
)

// work is the time that asks have lately taken. It decays.
type work struct{ sum, noted time.Duration }

func (w *work) at(now time.Duration) time.Duration {
	return time.Duration(float64(w.sum) * math.Exp(-float64(max(now-w.noted, 0))/float64(workMemory)))
}

// Worked takes the times between which an ask ran.
func (c *Controller) Worked(from, to time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.work = work{c.work.at(to) + to - from + overhead, max(to, c.work.noted)}
}

// MerelySlow reports whether any long waits here are no overload.
func (c *Controller) MerelySlow(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.panel.calm(now) && float64(c.work.at(now)) < littleWork*float64(workMemory)
}

func (p *panel) calm(now time.Duration) bool {
	heard, calm := 0, 0
	for seat, r := range p.reports {
		if at := p.heard[seat]; at > 0 && now-at <= calmMemory {
			if heard++; r.Lag <= calmLag {
				calm++
			}
		}
	}
	return heard >= calmSeats && 2*calm > heard
}
