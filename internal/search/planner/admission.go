package planner

import (
	"math"
	"time"

	"tidewater/internal/search/admission"
	"tidewater/internal/transport/wire"
)

// judgedFreely is how many manifests cost less to open than a refusal's other work.
const judgedFreely = 128

// ticket is a search's claim on the network. Its chance is drawn once, so that a search
// which is refused at all is refused at its start, and not after it has used the members' time.
type ticket struct {
	control *admission.Controller
	draw    float64
	// budget is how many asks the search may set out to make.
	budget int
}

// admit prices a search that may need n members, and reports whether it may go on. It may be called again once fewer are left.
func (j *job) admit(n int, needs func(wire.NodeID) bool) bool {
	if j.ticket.control.TooLate(j.start.Mono, j.Waited, j.lag, j.Deadline) {
		return false
	}
	price := j.ticket.control.Quote(j.start.Mono, needs)
	if price > 0 {
		j.lag = max(j.lag, admission.Target) // which is what a member with a price keeps its asks waiting
	}
	j.ticket.budget = price.Budget(len(j.roster.Members), j.ticket.draw)
	// One that takes a partial answer may make do with fewer than its first wave.
	return j.ticket.budget >= min(firstWave(j, n), max(int(math.Ceil(float64(n)*j.MinCoverage)), 1))
}

// affords returns how many members the search may ask in all.
func (j *job) affords() int { return j.ticket.budget * admission.Overdraft }

// margin returns how long this process may have to wait for a CPU before it can write a reply.
func (j *job) margin() time.Duration { return 3 * max(j.lag, j.ownLag()) }

// mostMargin is how much of the deadline the margin may take.
func (j *job) mostMargin() time.Duration { return j.Deadline * 2 / 3 }

// nextLook returns when to reckon the margin again, though nothing arrives.
func (j *job) nextLook(now time.Duration) time.Duration {
	return max(j.deadline-j.mostMargin(), now+max(j.Deadline/16, admission.Target))
}
