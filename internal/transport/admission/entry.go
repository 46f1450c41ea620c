package admission

import (
	"math"
	"time"

	"tidewater/internal/base/wire"
)

// A planner takes new searches only with the time that all else leaves it: its running searches, the asks of its archive,
// and gossip. A price that followed its waits would swing, since a search's replies come a round trip after it is let in. So the
// price follows the packets of its searches as they are sent, against an allowance, and only the allowance follows the backlog.
// That is an adaptive virtual queue (Kunniyur and Srikant 2001).
const (
	// There is no allowance until the node is behind for planningFrom of its time. From then on it changes by a factor of e in a
	// second for each 1/adaptation by which the share is off. It is at most the packets that come back, times that factor for
	// the share's distance from fullyUsed. It ends once the node has not been behind for peakMemory.
	planningFrom, fullyUsed, adaptation = 0.5, 0.6, 2
	// leastAllowance is in packets a second. Refusing fewer would relieve nothing.
	leastAllowance = 250
	// packetBytes is about what a packet holds.
	packetBytes = 1400
)

// entry is the packets of a node's own searches. A request and a short reply count as one.
type entry struct {
	caused, received fading
	unread           backlog // of the waits that they can cause
	allowance        float64 // a second
	stepped          time.Duration
}

// Sent notes a request of one of this node's searches.
func (c *Controller) Sent(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entry.caused.add(now, backlogMemory, 1)
}

// Replied notes another member's reply, and how much longer than its quickest it took to get here and be read.
func (c *Controller) Replied(now time.Duration, from wire.NodeID, bytes int, delay time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	further := float64(bytes / packetBytes)
	if c.entry.received.add(now, backlogMemory, 1+further); further > 0 {
		c.entry.caused.add(now, backlogMemory, further)
	}
	if c.transits.hear(now, from, delay); delay > brief {
		delay = min(delay, c.transits.own(now))
	}
	c.waitedLocked(now, delay, delay)
}

// EntryPrice returns the price of beginning a search here, beside that of Quote. It does not bind one that has begun.
func (c *Controller) EntryPrice(now time.Duration) Price {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, over := &c.entry, c.entry.unread.share(now)-planningFrom
	e.allowance, e.stepped = e.allowance*math.Exp(-adaptation*over*min(max(now-e.stepped, 0), backlogMemory).Seconds()), max(now, e.stepped)
	if now-e.unread.noted >= peakMemory {
		e.allowance = math.Inf(1)
	} else if over > 0 {
		e.allowance = max(min(e.allowance, e.received.rate(now, backlogMemory)*math.Exp(adaptation*(fullyUsed-planningFrom-over))), leastAllowance)
	}
	return clamp(ownGain * Price(math.Log(e.caused.rate(now, backlogMemory)/e.allowance)))
}

// plansMuch reports whether the node's own searches are a load that the price of entry can relieve, and the alliance has no price for them.
func (c *Controller) plansMuch(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.price <= grace && c.entry.caused.rate(now, backlogMemory) >= 3*leastAllowance
}
