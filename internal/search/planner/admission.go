package planner

import (
	"math"
	"time"

	"tidewater/internal/search/admission"
	"tidewater/internal/transport/wire"
)

// judgedFreely is how many manifests a search may open before admission is consulted. So few cost less to open than a
// refusal costs to write.
const judgedFreely = 128

// ticket is one search's state in admission control. The random draw is made once, so that a search which is refused at
// all is refused at its start, and not after it has used the members' time.
type ticket struct {
	control *admission.Controller
	draw    float64 // uniform in [0, 1); with the price, it decides the budget
	// budget is how many asks the search may set out to make.
	budget int
}

// admit sets the budget of a search that may need n members, from those members' prices, and reports whether the search
// may go on. It may be called again once fewer are left.
func (j *job) admit(n int, needs func(wire.NodeID) bool) bool {
	if j.ticket.control.TooLate(j.start.Mono, j.Waited, j.lag, j.Deadline) {
		return false
	}
	price := j.ticket.control.Quote(j.start.Mono, needs)
	if price > 0 {
		j.lag = max(j.lag, admission.Target) // a member with a price keeps asks waiting about this long
	}
	j.ticket.budget = price.Budget(len(j.roster.Members), j.ticket.draw)
	// The budget must cover the first wave, or the members that MinCoverage requires if those are fewer.
	return j.ticket.budget >= min(firstWave(j, n), max(int(math.Ceil(float64(n)*j.MinCoverage)), 1))
}

// affords returns how many members the search may ask in all.
func (j *job) affords() int { return j.ticket.budget * admission.Overdraft }

// margin returns how long this process may have to wait for a CPU before it can write a reply.
func (j *job) margin() time.Duration { return 3 * max(j.lag, j.ownLag()) }

// mostMargin is how much of the deadline the margin may take.
func (j *job) mostMargin() time.Duration { return j.Deadline * 2 / 3 }

// nextLook returns when to step the search even if nothing arrives, because a grown margin may require it to end early.
func (j *job) nextLook(now time.Duration) time.Duration {
	return max(j.deadline-j.mostMargin(), now+max(j.Deadline/16, admission.Target))
}
