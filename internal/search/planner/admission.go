package planner

import (
	"math"
	"time"

	"tidewater/internal/transport/admission"
)

// judgedFreely is how many manifests a search may open before admission is consulted. So few cost less to open than a
// refusal costs to write.
const judgedFreely = 128

// ticket is one search's state in admission control. The random draw is made once, so that a search which is refused at
// all is refused at its start, and not after it has used the members' time.
type ticket struct {
	control *admission.Controller
	chance  admission.Ticket
	// cost is how many asks the search is reckoned to need, and budget is how many it may set out to make.
	cost, budget int
	bid          admission.Bid // goes with each ask
}

// quote sets the budget from the price.
func (t *ticket) quote(now time.Duration) { t.budget = t.chance.Budget(t.control.Quote(now)) }

// admit sets the budget and the bid of a search that may need n members, and reports whether the search may go on. It
// may be called again once fewer are left.
func (j *job) admit(n int) bool {
	if n > 0 && j.tooLate() {
		return false
	}
	// The budget must cover the first wave, or the members that MinCoverage requires if those are fewer. A count
	// outranks nobody, so without a word to prove absent it asks all.
	t := &j.ticket
	wave := n
	if j.Since == nil && (!j.Page.Count || j.shape.Worded) {
		wave = j.shape.FirstWave(n)
	}
	t.cost = min(wave, max(int(math.Ceil(float64(n)*j.MinCoverage)), 1))
	t.bid = t.chance.Bid(float64(t.cost))
	t.quote(j.start.Mono)
	return min(t.budget, t.chance.Budget(t.control.EntryPrice(j.start.Mono))) >= t.cost
}

// tooLate reports whether the search has waited so long to begin that it may wait for no reply.
func (j *job) tooLate() bool {
	return !j.habit.halts && !j.Favoured && j.ticket.control.TooLate(j.start.Mono, j.Waited, j.Deadline)
}

// outbid sets the budget anew, and reports whether the price has risen so far that the search must end. What was
// let in before a surge showed would otherwise keep the members busy, and make replies late.
func (j *job) outbid(now time.Duration) bool {
	j.ticket.quote(now)
	return (j.ticket.budget+1)*admission.Overdraft <= j.ticket.cost
}

// affords returns how many members the search may ask in all.
func (j *job) affords() int { return j.ticket.budget * admission.Overdraft }

// mostAsks returns how many members admission and MaxFanout together allow.
func (j *job) mostAsks() int {
	if j.MaxFanout >= 0 {
		return min(j.MaxFanout, j.affords())
	}
	return j.affords()
}

// margin returns how long this process may have to wait for a CPU before it can write a reply.
func (j *job) margin(now time.Duration) time.Duration {
	if j.habit.halts {
		return j.habit.margin
	}
	return j.ticket.control.Margin(now, max(j.lag, j.ownLag()))
}

// mostMargin is how much of the deadline the margin may take.
func (j *job) mostMargin() time.Duration { return j.Deadline * 2 / 3 }

// nextLook returns when to step the search even if nothing arrives, because a grown margin may require it to end early.
func (j *job) nextLook(now time.Duration) time.Duration {
	return max(j.deadline-j.mostMargin(), now+max(j.Deadline/16, admission.Target))
}
