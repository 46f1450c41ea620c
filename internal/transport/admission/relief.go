package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// reliefFrom is the lag from which a member counts as behind. It is under ownTarget, so that writes give way before asks.
	reliefFrom = 60 * time.Millisecond
	// reliefFall is how fast the price of a member that is behind falls in a second. Such a member is seldom heard from.
	reliefFall = 2
	// freeWriteEvery is how often a node may write whatever that price, so that slow members cannot stop others' writes.
	freeWriteEvery = 500 * time.Millisecond
)

// relief prices writes for the sake of members that are behind. Their work as witnesses has no bid, so they cannot turn
// it away. It holds, for each such member, when its price will have fallen to zero.
type relief map[wire.NodeID]time.Duration

func (r relief) hear(now time.Duration, from wire.NodeID, lag time.Duration) {
	if lag > reliefFrom {
		price := clamp(ownGain * excess(lag, reliefFrom))
		r[from] = max(r[from], now+time.Duration(float64(price)/reliefFall*float64(time.Second)))
	}
}

// price returns the highest price that several members have: 2 of up to 36, and 11 of a thousand. Fewer may be
// slow for reasons of their own.
func (r relief) price(now time.Duration, members int) Price {
	maps.DeleteFunc(r, func(_ wire.NodeID, ends time.Duration) bool { return ends <= now })
	several := max(int(math.Ceil(math.Sqrt(float64(members))/3)), 2)
	if len(r) < several {
		return 0
	}
	return Price((slices.Sorted(maps.Values(r))[len(r)-several] - now).Seconds() * reliefFall)
}

// HeardLate takes the report in a reply that came after its search had ended, as do all of a member that is far behind.
func (c *Controller) HeardLate(now time.Duration, from wire.NodeID, r Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if from != c.self {
		c.relief.hear(now, from, r.Lag)
	}
}

// OthersAreBehind reports whether two members or more have lately said that they are.
func (c *Controller) OthersAreBehind(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.relief.price(now, 0) > 0
}
