package admission

import (
	"math"
	"sync"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/transport/wire"
)

const (
	// waitMemory is the time over which waits are averaged. It is short beside a deadline, and holds many waits at a busy node.
	waitMemory = 100 * time.Millisecond
	// brief is a wait that ends a spell of long ones, and standing is how long such a spell must last to be no mere pause.
	brief, standing = Target / 2, waitMemory / 2
	// maxWait caps one wait. A longer one says no more about the load, and would be remembered for too long.
	maxWait = 10 * Target
	// stillness is a gap between two waits that shows that the node was idle or paused, and not busy.
	stillness = time.Second
	// behind is a wait at which a search no longer fits the default deadline, if each of its waits is as long.
	behind = 3 * Target
	// stepEvery is how often the alliance's price is set.
	stepEvery = 20 * time.Millisecond
	// mostExcess bounds what the integral takes in, both ways, since an idle node has no lag at all.
	mostExcess = 3
	// agreeIn is the time in which a node's integral comes near to the others'. Left alone they drift apart for good.
	agreeIn = time.Second
)

// Controller sets a node's prices from its own waits and the members' reports. It is safe for concurrent use.
type Controller struct {
	members func() int
	// waits is of all that waits here, and planning only of searches. A node that many
	// asks need may be well able to plan, and would otherwise refuse its own clients alone.
	waits, planning ratelimit.Mean

	mu sync.Mutex
	// wait is the last, which came at noted with that lag. began is when the first of the long waits in a row came.
	wait, lag, noted, began time.Duration
	panel                   panel
	// price is the alliance's, and lasting is its integral part. They were set at stepped, from the median lag.
	price, lasting  Price
	stepped, median time.Duration
	tight           float64 // from 0 to 1: how far the integral's aim has moved to leastTarget
	held            int     // writes that wait for another try
}

// New returns a Controller that has seen no load. Members returns the size of the alliance.
func New(members func() int) *Controller {
	return &Controller{members: members, waits: ratelimit.Mean{Memory: waitMemory}, planning: ratelimit.Mean{Memory: waitMemory}}
}

// note takes one wait, and returns how much of it counts. What lay through a pause is all read at once, and says
// nothing of the load. So as in CoDel, a long wait counts only as far as waits have stayed long.
func (c *Controller) note(now, lag, wait time.Duration) time.Duration {
	c.mu.Lock()
	if now-c.noted > stillness || c.wait <= brief {
		c.began = now
	}
	most := min(brief+max(now-c.began, 0)/3, maxWait)
	c.wait, c.lag, c.noted = wait, min(lag, most), now
	c.mu.Unlock()
	c.waits.Add(now, min(wait, most))
	return min(wait, most)
}

// AdmitAsk notes how long an ask waits to be read, and then for a worker. It reports whether its bid meets this node's own price.
func (c *Controller) AdmitAsk(now, lag, queued time.Duration, bid Bid) bool {
	c.note(now, lag, lag+queued)
	return bid.Meets(c.OwnPrice(now))
}

// SearchWaited notes the lag as a search begins, and how long it has waited to.
func (c *Controller) SearchWaited(now, lag, waited time.Duration) {
	c.planning.Add(now, c.note(now, lag, max(lag, waited)))
}

// OwnPrice returns the price of an ask here.
func (c *Controller) OwnPrice(now time.Duration) Price { return ownPrice(c.waits.At(now)) }

// Report returns what this node tells others.
func (c *Controller) Report(now time.Duration) Report {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stepLocked(now)
	return c.reportLocked(now)
}

func (c *Controller) reportLocked(now time.Duration) Report {
	r := Report{Lasting: uint8(math.Round(float64(c.lasting) * stepsInUnit))}
	if now-c.noted <= stillness {
		r.Lag = c.lag
	}
	return r
}

// Heard takes another member's report.
func (c *Controller) Heard(now time.Duration, from wire.NodeID, r Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.panel.hear(now, from, r)
}

// stepLocked sets the alliance's price, if that is due.
func (c *Controller) stepLocked(now time.Duration) {
	gap := now - c.stepped
	if gap < stepEvery {
		return
	}
	// The lag stands for only a part of a long gap, and the rest was idle.
	known := min(gap, 2*waitMemory+c.lag)
	c.lasting = clamp(c.lasting - integral*mostExcess*Price((gap-known).Seconds()))

	typical, high := c.panel.median(now, c.reportLocked(now))
	if c.tight = max(c.tight-float64(gap)/float64(loosenIn), 0); high > max(starving, 2*typical.Lag) {
		// Each step counts the same, so a slow machine with little to do never tightens.
		c.tight = min(c.tight+float64(stepEvery)/float64(tightenIn), 1)
	}
	target := float64(Target) * math.Sqrt(smallAlliance/float64(max(c.members(), smallAlliance)))
	over := excess(min(typical.Lag, maxWait), time.Duration(target))
	overAim := over + Price(c.tight)*excess(time.Duration(target), leastTarget)
	c.lasting += (Price(typical.Lasting)/stepsInUnit - c.lasting) * Price(known) / Price(agreeIn)
	c.lasting = clamp(c.lasting + integral*min(max(overAim, -mostExcess), mostExcess)*Price(known.Seconds()))
	c.price, c.median, c.stepped = clamp(c.lasting+proportional*max(over, 0)), typical.Lag, now
}

// Quote returns the price of a search that starts here: the alliance's, or that of planning here if it is higher.
func (c *Controller) Quote(now time.Duration) Price {
	own := ownPrice(c.planning.At(now))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stepLocked(now)
	return max(c.price, own)
}

// TooLate reports whether a search must be refused for the time that it waited to begin, with so much of its deadline
// left. It would wait as long again for each reply, and again to write its own. One that only lay through a pause may run.
func (c *Controller) TooLate(now, waited, left time.Duration) bool {
	if waited <= max(behind, left/6) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return now-c.began >= standing
}

// Margin returns how long this process may have to wait for a CPU before it can write a reply. Where
// the cores are short, the kernel makes a process that has just worked wait for many times the mean lag.
func (c *Controller) Margin(lag time.Duration) time.Duration {
	const calm, priced = 3, 12
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Duration(float64(max(lag, c.median)) * (calm + (priced-calm)*float64(min(c.price, 1))))
}

// Loan is how many threads a starved node borrows, since the kernel shares the cores equally between threads.
const Loan = 4

// Starved reports whether the node needs a larger share of the cores. That helps only the few that wait far longer than most.
func (c *Controller) Starved(now time.Duration) bool {
	wait := c.waits.At(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	return wait > max(Target, 3*c.median) || c.wait > behind && now-c.noted < c.wait
}
