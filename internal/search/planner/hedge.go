package planner

import (
	"iter"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner/pacing"
	"tidewater/internal/transport/ask"
)

// A request that several of a member's machines could answer goes to one more of them whenever the last that was asked
// fails or is overdue. The first reply counts.

// hedgeCredit limits hedges to a share of the requests to archives with copies. Its zero value has the most credit.
type hedgeCredit struct{ debt atomic.Int64 }

func (h *hedgeCredit) earn() {
	if h.debt.Load() > 0 {
		h.debt.Add(-1)
	}
}

func (h *hedgeCredit) spend() bool {
	if h.debt.Load() >= tuned.AsksPerHedge*tuned.HedgeBurst {
		return false
	}
	h.debt.Add(tuned.AsksPerHedge)
	return true
}

// overdueAfter returns how long a reply may take.
func (r route) overdueAfter(now time.Duration) time.Duration {
	return pacing.Overdue(r.RTT, r.loadAt(now))
}

// sendToAny is send for a member whose copies may answer.
func (cs *calls) sendToAny(now time.Duration, t *target, subject int, silent bool, req ask.Request) {
	req.Mirror, req.Pledge = uint64(t.copies.naming.Mirror), t.copies.naming.Number
	first := cs.first(now, t, 2*cs.job.rand.Float64()-1)
	cs.credit.earn()
	cs.planHedge(now, cs.call(now, first, subject, silent, req))
}

// ring yields all the calls of a request, from c on.
func (cs *calls) ring(c *call) iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for at := c.index(); yield(&cs.list[at]) && cs.list[at].next != c.index(); {
			at = cs.list[at].next
		}
	}
}

// appendSpares appends the machines that have not been sent a call's request.
func (cs *calls) appendSpares(dst []wire.MachineID, c *call) []wire.MachineID {
	var asked [wire.MaxMachines]bool
	for same := range cs.ring(c) {
		asked[same.to.Ordinal()] = true
	}
	for _, m := range cs.machinesOf(c.to.Member()) {
		if !asked[m.ID.Ordinal()] {
			dst = append(dst, m.ID)
		}
	}
	return dst
}

// planHedge notes whether a request's latest call leaves a machine to ask, and when that call is overdue.
func (cs *calls) planHedge(now time.Duration, c *call) {
	spares := cs.appendSpares(make([]wire.MachineID, 0, wire.MaxMachines), c)
	c.spare = len(spares) > 0
	r, ends := cs.routeTo(c.to), cs.job.ends
	for _, id := range spares {
		if other := cs.routeTo(id); other.State != wire.Down {
			c.hedgeAt, c.hedgeBy = now+r.overdueAfter(now)+6*cs.job.lag, now+cs.job.Deadline/3
			// The last chance of a distant machine may come before the first is overdue.
			if last := ends - other.RTT - other.slowAt(now) - tuned.LastSlack; other.RTT > tuned.CheapTrip && now+tuned.PastBurst < last+tuned.HedgeSlack {
				c.hedgeBy = min(c.hedgeBy, max(last, now+tuned.PastBurst))
				c.hedgeAt = min(c.hedgeAt, max(last, now+tuned.PastBurst))
			}
		}
	}
	cs.nextExpiry = min(cs.nextExpiry, c.hedgeAt)
}

// hedgeOverdue hedges an overdue call, unless its reply is not needed. Without credit, it puts that off until hedgeBy.
func (cs *calls) hedgeOverdue(now time.Duration, c *call) {
	switch {
	case !cs.callerOf(c).wants(c.subject):
		c.hedgeAt = now + tuned.Turnaround // the floor may fall
	case now < c.hedgeBy && !cs.credit.spend():
		c.hedgeAt = c.hedgeBy
	default:
		cs.hedge(now, c)
	}
}

// hedge sends a call's request to the cheapest machine that has not had it.
func (cs *calls) hedge(now time.Duration, c *call) {
	options := make([]option, 0, wire.MaxMachines)
	for _, id := range cs.appendSpares(make([]wire.MachineID, 0, wire.MaxMachines), c) {
		options = append(options, cs.option(now, id, c.silent))
	}
	first := c.next
	c.spare, c.hedgeAt, c.next = false, never, len(cs.list)
	cs.job.stats.MirrorHedges.Add(1)
	latest := cs.call(now, options[cheapest(options)].id, c.subject, c.silent, c.request)
	latest.next = first
	cs.planHedge(now, latest)
}

// failOver handles the failure of a call, and asks another machine if one is left. It reports true if some machine may yet
// answer, and otherwise returns the reason to report, which is the leader's if that was asked.
func (cs *calls) failOver(c *call) (why coverage.Reason, goesOn bool) {
	if why = c.why; c.spare {
		cs.hedge(cs.now, c)
		return why, true
	}
	for same := range cs.ring(c) {
		if goesOn = goesOn || same.open; leads(same.to) {
			why = same.why
		}
	}
	return why, goesOn
}
