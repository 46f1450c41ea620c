package planner

import (
	"sync/atomic"
	"time"

	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/wire"
)

// An archive whose pledge names its mirror has two machines that can answer. A request goes to the nearer or less
// busy one. It goes to the other too if the first fails or is overdue, and the first reply counts.
const (
	// hedgeSlack is how long past its round trip and its queue a machine may take before it is overdue.
	hedgeSlack = 40 * time.Millisecond
	// Each request to such an archive earns one credit, and hedging an overdue one spends asksPerHedge. Credit for up
	// to hedgeBurst hedges can be saved. Without credit a request is hedged only after a third of the deadline, so
	// slowness everywhere cannot double the load.
	asksPerHedge, hedgeBurst = 32, 64
	// Machines whose costs differ by less than about evenCost share the requests.
	evenCost = 2 * time.Millisecond
	// A machine that gets hotRate asks a second or more is relieved: for each hundredth by which its share of its archive's
	// asks is above a half, reliefGain searches in a hundred ask the other machine, however far that is.
	hotRate, reliefGain = 50, 3
	// A machine that has not answered is avoided for owedMemory after its last request, and one that has refused for refusedMemory.
	owedMemory, refusedMemory = 30 * time.Second, 2 * time.Second
)

// hedgeCredit limits hedges to a share of the requests to archives with mirrors. Its zero value has the most credit.
type hedgeCredit struct{ debt atomic.Int64 }

func (h *hedgeCredit) earn() {
	if h.debt.Load() > 0 {
		h.debt.Add(-1)
	}
}

func (h *hedgeCredit) spend() bool {
	if h.debt.Load() >= asksPerHedge*hedgeBurst {
		return false
	}
	h.debt.Add(asksPerHedge)
	return true
}

// otherOf returns the mirror of a node, or the node of a mirror.
func otherOf(id wire.NodeID) wire.NodeID {
	if id.IsMirror() {
		return id.Member()
	}
	return id.Mirror()
}

// overdueAfter returns how long a reply may take.
func (r route) overdueAfter(now time.Duration) time.Duration {
	return r.RTT + r.RTT/4 + 2*r.loadAt(now) + hedgeSlack
}

// cost estimates how long a reply would take. A machine that may not reply gets a penalty longer than any deadline, so
// that one which is expected to reply is always preferred.
func (r route) cost(now time.Duration, silent bool) time.Duration {
	const unlikely = ask.MaxDeadline
	cost := r.RTT + r.loadAt(now)
	switch {
	case r.State == wire.Down:
		return cost + 3*unlikely
	case r.refused && now-r.heardAt < refusedMemory, r.owedSince > 0 && now-r.owedSince > r.overdueAfter(now) && now-r.askedAt < owedMemory:
		return cost + 2*unlikely
	case r.State == wire.Cold, silent && !r.heardLately(now):
		return cost + unlikely
	}
	return cost
}

// mirrored returns the member as a target if this search may ask its mirror, and otherwise nil.
func (cs *calls) mirrored(id wire.NodeID) *target {
	if !cs.plan.mirrored || cs.job.Undeleted > 0 {
		return nil
	}
	if t := cs.plan.find(id); t != nil && t.mirror != nil {
		return t
	}
	return nil
}

// first returns the machine to ask first. One that has answered this search is asked again, since it keeps the snapshot
// for the pieces of a page.
func (cs *calls) first(now time.Duration, t *target, bias float64) wire.NodeID {
	if t.machine != nil {
		return *t.machine
	}
	return cs.choose(now, t.id, t.silent, bias)
}

// choose returns the machine to ask first: the member's node or its mirror, whichever costs less. Bias, from -1 to 1,
// shifts the mirror's cost by up to the difference that counts as even, so a random bias spreads requests over both.
// Distance alone can send most of a popular archive's asks to one machine, so some searches relieve that.
func (cs *calls) choose(now time.Duration, id wire.NodeID, silent bool, bias float64) wire.NodeID {
	first, other := cs.routeTo(id), cs.routeTo(id.Mirror())
	cost, otherCost := first.cost(now, silent), other.cost(now, false)
	if even := evenCost + min(cost, otherCost, time.Second)/8; otherCost+time.Duration(bias*float64(even)) < cost {
		id, first, other, cost, otherCost = id.Mirror(), other, first, otherCost, cost
	}
	if cs.relief == 0 {
		cs.relief = cs.job.rand.Float64()
	}
	// The other machine must still leave a search time for its probe and two waves of asks.
	if otherCost < max(cs.job.Deadline/3, cost) && cs.relief < excess(first.rateAt(now), other.rateAt(now)) {
		return otherOf(id)
	}
	return id
}

// excess returns the share of the searches that should leave a machine with this rate for one with the other.
func excess(rate, other float64) float64 {
	if rate < hotRate {
		return 0
	}
	return reliefGain * (rate/(rate+other) - 0.5)
}

// sendMirrored is send for an archive with two machines.
func (cs *calls) sendMirrored(now time.Duration, t *target, subject int, silent bool, req ask.Request) {
	req.Mirror, req.Pledge = uint64(t.mirror.Mirror), t.mirror.Number
	first := cs.first(now, t, 2*cs.job.rand.Float64()-1)
	cs.credit.earn()
	c := cs.call(now, first, subject, silent, req)
	c.spare, c.silent = true, silent
	if cs.cfg.Net.Link(otherOf(first)).State != wire.Down {
		c.hedgeAt = now + cs.routeTo(first).overdueAfter(now) + 6*cs.job.lag
	}
	cs.nextExpiry = min(cs.nextExpiry, c.hedgeAt)
}

// hedgeOverdue sends an overdue call's request to the other machine too. Without credit, it puts that off until a third
// of the deadline has passed.
func (cs *calls) hedgeOverdue(now time.Duration, index int) {
	c := &cs.list[index]
	if latest := c.sent + cs.job.Deadline/3; now < latest && !cs.credit.spend() {
		c.hedgeAt = latest
		return
	}
	cs.hedge(now, index)
}

func (cs *calls) hedge(now time.Duration, index int) {
	c := &cs.list[index]
	c.spare, c.hedgeAt, c.twin = false, never, len(cs.list)
	cs.job.stats.MirrorHedges.Add(1)
	cs.call(now, otherOf(c.to), c.subject, c.silent, c.request).twin = index
}

// failOver handles the failure of a call, and asks the archive's other machine if that has not been done. It reports
// true if that machine may yet answer, and otherwise returns the reason to report. If both failed, that is the node's
// reason.
func (cs *calls) failOver(index int, why coverage.Reason) (coverage.Reason, bool) {
	c := &cs.list[index]
	if c.why = why; c.spare {
		cs.hedge(cs.now, index)
		return why, true
	}
	if c.twin == noTwin {
		return why, false
	}
	twin := &cs.list[c.twin]
	if c.to.IsMirror() && !twin.open {
		why = twin.why
	}
	return why, twin.open
}
