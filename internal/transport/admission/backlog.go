package admission

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// The length of a wait does not tell a stall from an overload: a virtual machine may stand still for 200 ms, and one wide
// search keeps a slow one busy for 100. What does is whether the node catches up in between. So it follows the share of
// its time in which it is behind, which is while anything waits for longer than brief. journal/busy-planners.md has the measurements.
const (
	// backlogMemory is the time over which that share is taken.
	backlogMemory = 700 * time.Millisecond
	// A node keeps up while the share is under fullFrom. One that had no backlog gets there in 1.3 s.
	fullFrom = 0.85
)

// fading is a sum whose terms lose their weight by a factor of e in each memory.
type fading struct {
	sum   float64
	noted time.Duration
}

// rate returns the sum for each second.
func (f *fading) rate(now, memory time.Duration) float64 { return f.at(now, memory) / memory.Seconds() }

func (f *fading) at(now, memory time.Duration) float64 {
	return f.sum * math.Exp(-float64(max(now-f.noted, 0))/float64(memory))
}

func (f *fading) add(now, memory time.Duration, term float64) {
	f.sum, f.noted = f.at(now, memory)+term, max(now, f.noted)
}

// backlog is the seconds in which a node has lately been behind.
type backlog struct {
	fading
	cleared bool // it has been seen without one
}

func (b *backlog) share(now time.Duration) float64 { return b.rate(now, backlogMemory) }

// add notes a wait that has just ended, as far as no other has covered its time. One pause, however long, does not fill the share.
func (b *backlog) add(now, wait, least time.Duration) {
	if wait <= least {
		b.cleared = true
	} else if now > b.noted {
		fresh := min(wait, now-b.noted, stillness)
		b.fading.add(now, backlogMemory, -math.Expm1(-float64(fresh)/float64(backlogMemory))*backlogMemory.Seconds())
	}
}

// waitedLocked notes how long some work has waited for a core or the line, and how long in all, with the queue of asks, the disk and
// the shelves. Fewer searches at this node would shorten only the first. A wait that most near members have too is left to the alliance's price.
func (c *Controller) waitedLocked(now, unread, all time.Duration) {
	least := brief
	if !c.distance.distant.Load() {
		least = min(max(brief, 2*c.median), ownTarget)
	}
	c.entry.unread.add(now, unread, least)
	c.backlog.add(now, all, least)
}

// KeepsUp reports whether the node works off its backlogs, so that their waits are no reason to refuse an ask. No node
// does while the alliance has a price for searches.
func (c *Controller) KeepsUp(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.price <= grace && c.backlog.cleared && c.backlog.share(now) < fullFrom
}

// transits holds, for the last replies of different members, how much longer than its sender's quickest each took to get here
// and be read. A delay that nearly all have is this node's own, even if it arises before its sockets, in a tunnel or on its line.
type transits struct {
	members [8]wire.NodeID
	delays  [8]time.Duration
	oldest  int // the seat that the next member takes
	heard   time.Duration
}

func (t *transits) hear(now time.Duration, from wire.NodeID, delay time.Duration) {
	seat := slices.Index(t.members[:], from)
	if seat < 0 {
		seat, t.oldest = t.oldest, (t.oldest+1)%len(t.members)
	}
	t.members[seat], t.delays[seat], t.heard = from, delay, now
}

// own returns the second shortest delay, since the shortest may be a lie.
func (t *transits) own(now time.Duration) time.Duration {
	if now-t.heard > waitMemory {
		return 0
	}
	sorted := t.delays
	slices.Sort(sorted[:])
	return sorted[1]
}
