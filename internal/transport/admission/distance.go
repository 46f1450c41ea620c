package admission

import (
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

// Near members may share their cores, so that even a short lag at most of them shows that the busiest starve. And a search
// among them fits in a third of its deadline, so caution costs little. Neither holds among distant members. There the waits
// of a node that keeps up are its machine's own affair: it reports no lag, and its searches use nearly all of their time.
const (
	// The members are distant if the round trip is over distantTrip to a third of a sample of so many.
	distantTrip, distanceSample = 60 * time.Millisecond, 24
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

// MerelyStalls reports whether the members are distant, and this node keeps up and is not at the start of an overload.
func (c *Controller) MerelyStalls(now time.Duration) bool {
	if !c.Distant(now) || !c.KeepsUp(now) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.merelyStallsLocked(now)
}

// merelyStallsLocked leaves the alliance's price out, or the lags that it brought to light would keep it up.
func (c *Controller) merelyStallsLocked(now time.Duration) bool {
	stands := c.all.wait > ownTarget && c.all.noted-c.all.began > 2*waitMemory && now-c.all.noted <= stillness
	return c.distance.distant.Load() && c.backlog.share(now) < fullFrom && !stands
}
