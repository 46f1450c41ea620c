package admission

import (
	"math"
	"sync"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
)

const (
	// waitMemory is the time over which waits are averaged. It is short beside a deadline, and holds many waits at a busy node.
	waitMemory = 100 * time.Millisecond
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
	self    wire.NodeID
	members func() int
	// waits is of all that waits here, and planning only of searches. A node that many
	// asks need may be well able to plan, and would otherwise refuse its own clients alone.
	waits, planning ratelimit.Mean
	// longest is of the waits of clients' requests for a core.
	longest  peak
	passage  passage
	distance distance

	mu sync.Mutex
	// Go starts some searches at once while most queue, so their spells follow a mean, which is unclamped.
	all, searches spell
	unclamped     ratelimit.Mean
	// lag came with the last wait, and mean is what planning stood at when the last search began.
	lag, mean time.Duration
	panel     panel
	work      fading // the seconds that asks have taken
	backlog   backlog
	transits  transits
	entry     entry
	// price is the alliance's, and lasting is its integral part. They were set at stepped, from the median lag.
	// Both count from where writes begin to wait, and searches pay only what is beyond the grace.
	price, lasting  Price
	stepped, median time.Duration
	tight           float64 // from 0 to 1: how far the aim has moved to leastTarget
	relief          relief
	// free is when the lasting part was last zero, and wrote is when a write was last admitted.
	free, wrote time.Duration
	held        int // writes that wait for another try
	asksOwed    int // for the writes that were let in on their last funds
	// loanEnds is until when the node counts as starved for a write of many turns.
	loanEnds time.Duration
	// writeEnds is when the last write of over a turn would be done, if it had a core to itself.
	writeEnds time.Duration
}

// Nobody stands for the own ID of a mirror, which never asks itself.
const Nobody wire.NodeID = math.MaxUint32

// New returns a Controller for the member self, which has seen no load. Members returns the size of the alliance.
func New(self wire.NodeID, members func() int) *Controller {
	c := &Controller{self: self, members: members, relief: relief{}, entry: entry{allowance: math.Inf(1)}}
	c.waits.Memory, c.planning.Memory, c.unclamped.Memory = waitMemory, waitMemory, waitMemory
	return c
}

// note takes one wait of any kind. Lag and wait include means over all messages, and the last two are of this piece of work alone, as for waitedLocked.
func (c *Controller) note(now, lag, wait, unread, all time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waitedLocked(now, unread, all)
	most := c.all.add(now, wait)
	c.waits.Add(now, min(wait, most))
	c.lag = min(lag, most)
}

// AdmitAsk notes how long an ask waits to be read, for a worker, and for the disk. It reports whether its bid meets this node's own price,
// and the price of its member's line. A node that keeps up has no price of its own, and
// the wait to be read does not count at one that is merely slow.
func (c *Controller) AdmitAsk(now, lag time.Duration, queued Delay, bid Bid) bool {
	c.passage.noteSearch(now)
	lag += queued.Disk
	c.note(now, lag, lag+queued.Common, queued.Unread, max(queued.Unread, queued.Common)+queued.Disk)
	return bid.Meets(ownPrice(queued.Line)) && (bid.Meets(c.OwnPrice(now)) || bid.Meets(ownPrice(queued.Common)) && c.MerelySlow(now) || c.KeepsUp(now))
}

// SearchWaited notes the lag as a search begins, and how long it has waited to.
func (c *Controller) SearchWaited(now, lag, waited time.Duration) {
	c.TurnWaited(now, waited)
	wait := max(lag, waited)
	c.note(now, lag, wait, waited, waited)
	c.mu.Lock()
	defer c.mu.Unlock()
	wait = max(wait, c.transits.own(now))
	c.unclamped.Add(now, min(wait, maxWait))
	c.planning.Add(now, min(wait, max(c.searches.add(now, c.unclamped.At(now)), c.all.most(now))))
	c.mean = c.planning.At(now)
}

// Self returns the member that New was given.
func (c *Controller) Self() wire.NodeID { return c.self }

// OwnPrice returns the price here of a write, and of an ask whose member has no long line.
func (c *Controller) OwnPrice(now time.Duration) Price { return ownPrice(c.waits.At(now)) }

// Report returns what this node tells others.
func (c *Controller) Report(now time.Duration) Report {
	c.Distant(now) // which reportLocked goes by
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stepLocked(now)
	return c.reportLocked(now)
}

func (c *Controller) reportLocked(now time.Duration) Report {
	r := Report{Lasting: uint8(math.Round(float64(beyondGrace(c.lasting)) * stepsInUnit))}
	if now-c.all.noted <= stillness {
		if r.Lag = c.lag; c.lasting == 0 && c.merelyStallsLocked(now) {
			r.Lag = min(r.Lag, 2*distantTarget)
		}
	}
	return r
}

// Heard takes another member's report.
func (c *Controller) Heard(now time.Duration, from wire.NodeID, r Report) {
	if from == c.self { // a node asks itself too, and must not count as two
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.panel.hear(now, from, r)
	c.relief.hear(now, from, r.Lag)
}

// stepLocked sets the alliance's price, if that is due.
func (c *Controller) stepLocked(now time.Duration) {
	gap := now - c.stepped
	if gap < stepEvery {
		return
	}
	// The lag stands for only a part of a long gap, and the rest was idle.
	known := min(gap, 2*waitMemory+c.lag)
	c.lasting = clampWhole(c.lasting - integral*mostExcess*Price((gap-known).Seconds()))

	typical, high, heard := c.panel.median(now, c.reportLocked(now))
	target := time.Duration(float64(Target) * math.Sqrt(smallAlliance/float64(max(c.members(), smallAlliance))))
	delay, least, starves := min(typical.Lag, maxWait), leastTarget, high > max(starving, 2*typical.Lag)
	if c.distance.distant.Load() {
		target, starves = max(target, distantTarget), starves && typical.Lag > distantTarget
	}
	if !heard { // a node that hears nobody knows only its own waits, which may be those of a slow machine
		if delay = c.mean; now-c.searches.noted > stillness {
			delay = 0
		}
		target, least, starves = ownTarget, leastAlone, delay > ownTarget
	}
	span := excess(target, least)
	if c.tight = max(c.tight-float64(gap)/float64(loosenIn), 0); starves {
		// Each step counts the same, so a slow machine with little to do never tightens.
		c.tight = min(c.tight+float64(span)*float64(stepEvery)/float64(tightenIn), 1)
	}
	over, lowered := excess(delay, target), Price(c.tight)*span
	c.lasting += (told(typical.Lasting, c.lasting) - c.lasting) * Price(known) / Price(agreeIn)
	c.lasting = clampWhole(c.lasting + integral*min(max(over+lowered, -mostExcess), mostExcess)*Price(known.Seconds()))
	// The proportional part starts only at e times the lowered aim. Nearer to it, the price would swing.
	c.price, c.median, c.stepped = clampWhole(c.lasting+proportional*max(over, over+lowered-1, 0)), typical.Lag, now
	if c.lasting == 0 || gap > holdTime {
		c.free = now
	}
}

// told returns the lasting part that a report stands for. Reports leave out the grace, so within it a node keeps its own.
func told(steps uint8, own Price) Price {
	if steps == 0 {
		return min(own, grace)
	}
	return grace + Price(steps)/stepsInUnit
}

// Quote returns the price of a search that starts here: the alliance's, or that of planning here if it is higher.
func (c *Controller) Quote(now time.Duration) Price {
	own := ownPrice(c.planning.At(now))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stepLocked(now)
	return max(beyondGrace(c.price), own)
}

// TooLate reports whether a search must be refused for the time that it waited to begin, with so much of its deadline
// left. It would wait as long again for each reply, and again to write its own. One that only lay through a pause or a stall may run.
func (c *Controller) TooLate(now, waited, left time.Duration) bool {
	if waited <= max(behind, left/6) || c.MerelyStalls(now) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return now-min(c.all.began, c.searches.began) >= standing
}

// AskTooLate reports whether an ask must be turned away, whatever its bid, for the time that it lay unread. Its budget
// ran meanwhile. In a standing backlog it may have used only half, so that the backlog stays short enough for answers to be of use.
func (c *Controller) AskTooLate(now, waited, budget time.Duration) bool {
	if waited <= max(behind, budget/2) {
		return false
	}
	c.passage.noteSearch(now)
	c.longest.add(now, min(waited, maxWait))
	if c.note(now, waited, waited, waited, waited); waited < budget && (c.MerelySlow(now) || c.KeepsUp(now)) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return waited >= budget || now-c.all.began >= standing
}

// Margin returns how long this process may have to wait for a CPU before it can write a reply. Where
// the cores are short, the kernel makes a process that has just worked wait for many times the mean lag.
// Even one with no lag of its own may have to sit out sitOut rounds of the others, after one large write.
// The means say little of the longest wait, so the margin also has room for twice the longest of late.
// A node that merely stalls goes by that alone, less the leeway that a reply has past its deadline. So does a busy
// planner among distant members: its many searches show each long wait, and a larger margin would fail them all.
func (c *Controller) Margin(now, lag time.Duration) time.Duration {
	const calm, priced, sitOut, leeway = 3, 12, 60, 100 * time.Millisecond
	if c.MerelyStalls(now) || c.Distant(now) && c.plansMuch(now) {
		return max(2*c.longest.at(now)-leeway, 0)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	price := float64(beyondGrace(c.price))
	usual := time.Duration(float64(max(lag, c.median)) * (calm + (priced-calm)*min(max(price, float64(lag)/float64(behind)), 1)))
	return max(usual, 2*c.longest.at(now), time.Duration(float64(min(sitOut*c.median, maxWait))*min(2*price, 1)))
}

// Loan is how many threads a starved node borrows, since the kernel shares the cores equally between threads.
const Loan = 4

// LoanTime is how long it keeps them. They help only while few nodes have them.
const LoanTime = 250 * time.Millisecond

// Starved reports whether the node needs a larger share of the cores. That helps only the few that wait far longer than most.
// One that has just taken a large write will be such a node, and could then no longer say so.
func (c *Controller) Starved(now time.Duration) bool {
	wait := c.waits.At(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	return now < c.loanEnds || wait > max(Target, 3*c.median) || c.all.wait > behind && now-c.all.noted < c.all.wait ||
		c.stoodStill(now) || c.paysForLongTurn(now)
}

// paysForLongTurn reports whether the last thing that the node did was over one turn's worth of asks or writing, and
// its line has not moved since. In a surge the first wait that shows this could take a whole deadline. The caller holds mu.
func (c *Controller) paysForLongTurn(now time.Duration) bool {
	moved, worked := max(time.Duration(c.passage.moved.Load()), c.all.noted), max(c.work.noted, c.writeEnds)
	return now-moved >= ownTarget && worked-moved > kernelTurn && now-worked < stillness
}
