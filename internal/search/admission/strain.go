package admission

import (
	"math"
	"time"
)

// The alliance is strained from when its median lag is this share of the target, and fully so from strainedFully.
const strainedFrom, strainedFully = 0.1, 0.4

// lagTarget returns the median lag that is let stand among so many members.
func lagTarget(members int) time.Duration {
	return time.Duration(float64(Target) * math.Sqrt(smallAlliance/float64(max(members, smallAlliance))))
}

// Strain says how near the alliance is to refusing searches, from 0 to 1. Work that is cheaper in batches waits in
// proportion, so that it saves CPU before any search is refused. It is 0 while nobody searches.
func (c *Controller) Strain(now time.Duration) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	typical, _, heard := c.panel.median(now, c.reportLocked(now))
	if !heard {
		return 0
	}
	share := float64(typical.Lag) / float64(lagTarget(c.members()))
	return min(max((share-strainedFrom)/(strainedFully-strainedFrom), 0), 1)
}
