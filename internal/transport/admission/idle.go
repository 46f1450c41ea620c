package admission

import "time"

// A slow machine has long waits however little it has to do, and refusing that little would not shorten them. So a node
// is taken to be merely slow while the other members are calm, and its asks and searches take little of its time.
const (
	// calmLag is the most that the median lag may be, of at least calmSeats other members that were heard within calmMemory.
	calmLag, calmSeats, calmMemory = time.Millisecond, 3, 10 * time.Second
	// littleWork is the most of a core that asks may take, as a mean over workMemory.
	littleWork, workMemory = 0.1, 500 * time.Millisecond
	// overhead is what an ask costs beyond its own time: its messages and a wake-up.
	overhead = 100 * time.Microsecond
)

// Worked takes the times between which an ask ran.
func (c *Controller) Worked(from, to time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asksOwed = max(c.asksOwed-1, 0)
	c.work.add(to, workMemory, (to - from + overhead).Seconds())
}

// MerelySlow reports whether any long waits here are no overload.
func (c *Controller) MerelySlow(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.panel.calm(now) && c.work.rate(now, workMemory)+c.entry.caused.rate(now, backlogMemory)*overhead.Seconds() < littleWork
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
