package admission

import (
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

// Near members may share their cores, so that even a short lag at most of them shows that the busiest starve. And a search
// among them fits in a third of its deadline, so caution costs little. Neither holds among distant members. There the waits
// of a node that is seldom behind are its machine's own affair, and its searches use nearly all of their time. Until the
// alliance has a lasting price it reports at most twice the target, since the last replies of a wide search, which fill
// the panel, are those of the machines that have just stalled.
const (
	// The members are distant if the round trip is over distantTrip to a third of a sample of so many.
	distantTrip, distanceSample = 60 * time.Millisecond, 24
	// A node merely stalls while it is behind for less than stallShare of its time. Most are for more well before all are full.
	stallShare = 0.5
	// distantTarget is the least target of the median lag. It is not lowered for starving members until the median has reached it.
	distantTarget = 10 * time.Millisecond
)

// distance is what was last found of that.
type distance struct {
	trip    func(wire.NodeID) time.Duration
	due     atomic.Int64
	distant atomic.Bool
}

// FollowDistance gives the means to look up the round trip to a member, which is zero if unknown. It must come before any other call.
func (c *Controller) FollowDistance(trip func(wire.NodeID) time.Duration) { c.distance.trip = trip }

// Distant reports whether many members are far away.
func (c *Controller) Distant(now time.Duration) bool {
	d := &c.distance
	if due := d.due.Load(); d.trip != nil && int64(now) >= due && d.due.CompareAndSwap(due, int64(now+stillness)) {
		const stride = 1_000_003 // a prime, so that the sample has no period in common with the sites
		members, known, far := int64(c.members()), 0, 0
		for i := range min(members, distanceSample) {
			if trip := d.trip(wire.NodeID(i * stride % members)); trip > distantTrip { //nolint:gosec // less than members
				known, far = known+1, far+1
			} else if trip > 0 {
				known++
			}
		}
		d.distant.Store(far > 0 && 3*far >= known)
	}
	return d.distant.Load()
}

// MerelyStalls reports whether the members are distant, and this node is seldom behind and is not at the start of an overload.
func (c *Controller) MerelyStalls(now time.Duration) bool {
	if !c.Distant(now) || !c.KeepsUp(now) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.merelyStallsLocked(now)
}

func (c *Controller) merelyStallsLocked(now time.Duration) bool {
	stands := c.all.wait > ownTarget && c.all.noted-c.all.began > waitMemory && now-c.all.noted <= stillness
	return c.distance.distant.Load() && c.backlog.share(now) < stallShare && !stands
}
