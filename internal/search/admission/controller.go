package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/transport/wire"
)

// Controller holds a node's own price and those that it has heard. The zero value is ready, and it is safe for concurrent use.
type Controller struct {
	// quietFrom is when the last report will have fallen to zero. Past it, a report of no price takes no lock.
	quietFrom atomic.Int64

	mu sync.Mutex
	// own is the node's price, set by all that waits. planning is set only by how long searches wait to
	// begin. A node that many asks need may be well able to plan, and would otherwise refuse its own clients alone.
	own, planning meter
	backlog       backlog
	held          int // writes that wait for another try
	// reports has, for each member whose last reply named a price, when that will have fallen to zero.
	reports map[wire.NodeID]time.Duration
}

// AskWaited notes how long an ask waits to be read, and then for a worker.
func (c *Controller) AskWaited(now, lag, queued time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own.add(now, lag+queued)
	c.backlog.add(now, lag)
}

// SearchWaited notes how long a search has waited to begin.
func (c *Controller) SearchWaited(now, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own.add(now, wait)
	c.planning.add(now, wait)
	c.backlog.add(now, wait)
}

// Price returns this node's price.
func (c *Controller) Price(now time.Duration) Price {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own.advance(now)
	return c.own.price
}

// Heard notes the price that a member named. Until its next reply the price is taken to
// fall as fast as it can, so a member that is spared is soon tried again.
func (c *Controller) Heard(now time.Duration, from wire.NodeID, price Price) {
	if price <= 0 && now >= time.Duration(c.quietFrom.Load()) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if price <= 0 {
		delete(c.reports, from)
		return
	}
	if c.reports == nil {
		c.reports = map[wire.NodeID]time.Duration{}
	}
	ends := now + time.Duration(float64(price)/fall*float64(time.Second))
	c.reports[from] = ends
	c.quietFrom.Store(max(c.quietFrom.Load(), int64(ends)))
}

// Quote returns the price of a search that may need some members: the second highest of
// theirs, or that of planning here if it is higher. The highest is left out since it may be a lie.
// If it is true, that member's Queue turns away what it cannot do.
func (c *Controller) Quote(now time.Duration, needs func(wire.NodeID) bool) Price {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.planning.advance(now)
	return max(c.planning.price, c.secondHighestLocked(now, needs))
}

func (c *Controller) secondHighestLocked(now time.Duration, needs func(wire.NodeID) bool) Price {
	first, second := now, now
	for member, ends := range c.reports {
		if ends <= now {
			delete(c.reports, member)
		} else if ends > second && needs(member) {
			first, second = max(first, ends), min(first, ends)
		}
	}
	return Price((second - now).Seconds() * fall)
}

// TooLate reports whether a search must be refused for the time that it waited to begin. It would wait as long again for
// each reply, and again to write its own. Lag is how long messages now wait, and left is what remains of its deadline.
func (c *Controller) TooLate(now, waited, lag, left time.Duration) bool {
	longer := max(waited, lag)
	if longer <= 2*Target {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own.advance(now)
	return waited > max(behind, left/waitsInSearch) && c.backlog.stands(now) || left < 2*min(longer, maxWait) && c.own.price > 0
}

// Starved reports whether the node needs a larger share of the cores: it is far behind, or refusals have not relieved it.
func (c *Controller) Starved(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own.advance(now)
	return c.backlog.delay(now) > behind || c.own.price > maxPrice-1
}
