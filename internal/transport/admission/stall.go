package admission

import (
	"sync/atomic"
	"time"
)

// A machine that stands still now and then has a backlog each time, and works it off if it has any time to spare. Its asks can
// wait for that. So a backlog has no price for its first catchUpIn. One that lasts for longer is an overload, in which the price
// itself empties the queue at times. No backlog is then free until no ask has been refused for overloadMemory.
const catchUpIn, overloadMemory = time.Second, 3 * time.Second

// stalls tells a backlog that will pass from an overload.
type stalls struct {
	freeUntil, overloadEnds atomic.Int64
}

func (s *stalls) note(now time.Duration, queued Delay) {
	if queued.Clear {
		s.freeUntil.Store(int64(now + catchUpIn))
	}
}

// catchesUp reports whether an ask that does not meet this node's price may run all the same. None may while the alliance has a price.
func (c *Controller) catchesUp(now time.Duration) bool {
	if s := &c.stalls; int64(now) >= s.freeUntil.Load() || int64(now) < s.overloadEnds.Load() {
		s.overloadEnds.Store(int64(now + overloadMemory))
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.price <= grace
}
