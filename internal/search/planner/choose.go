package planner

import (
	"math"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/ask"
)

// If a member's pledge lets its copies answer, a request goes first to the machine that is likely to answer soonest.
const (
	// Machines whose costs differ by less than about evenCost share the requests.
	evenCost = 2 * time.Millisecond
	// gradeCost is added for each grade by which a line is worse, since such a line loses more and has less room.
	gradeCost = 10 * time.Millisecond
	// The slowest asks of a machine, which decide whether a search is in time, take about slowWeight times as long as its usual ones.
	slowWeight = 2
	// A machine that gets hotRate asks a second or more is relieved: for each hundredth by which its share of its own and the
	// next best machine's asks is above a half, reliefGain searches in a hundred ask that one, however far it is.
	hotRate, reliefGain = 50, 3
	// A machine that has not answered is avoided for owedMemory after its last request, and one that has refused for refusedMemory.
	owedMemory, refusedMemory = 30 * time.Second, 2 * time.Second
)

// leaderOf returns a member's leader, which is also the machine that keeps other members' filters.
func leaderOf(member wire.NodeID) wire.MachineID { return member.FirstMachine() }

func leads(id wire.MachineID) bool { return id == leaderOf(id.Member()) }

// copied returns the member as a target if this search may ask any of its machines, and nil if only its leader.
func (cs *calls) copied(id wire.NodeID) *target {
	if !cs.plan.copied {
		return nil
	}
	if t := cs.plan.find(id); t != nil && t.copies.naming != nil {
		return t
	}
	return nil
}

func (cs *calls) machinesOf(id wire.NodeID) []roster.Machine {
	member, _ := cs.job.roster.ByID(id)
	return member.Machines
}

// option is a machine that a request could go to.
type option struct {
	id   wire.MachineID
	cost time.Duration
	rate float64
}

// option judges a machine. Silent is said of its member, and tells only of the leader.
func (cs *calls) option(now time.Duration, id wire.MachineID, silent bool) option {
	r := cs.routeTo(id)
	return option{id, r.cost(now, silent && leads(id)), r.rateAt(now)}
}

// cost estimates how long a reply would take. A machine that may not reply gets a penalty longer than any deadline, so
// that one which is expected to reply is always preferred.
func (r route) cost(now time.Duration, silent bool) time.Duration {
	const unlikely = ask.MaxDeadline
	cost := max(r.delay(now), r.RTT+slowWeight*r.slowAt(now)) + time.Duration(r.Grade())*gradeCost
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

// first returns the machine to ask first. One that has answered this search is asked again, since it keeps the snapshot
// for the pieces of a page. Distance alone can send most of a popular archive's asks to one machine, so some searches
// relieve that. Bias is as for takeBest.
func (cs *calls) first(now time.Duration, t *target, bias float64) wire.MachineID {
	if t.copies.pinned {
		return t.copies.answerer
	}
	options := make([]option, 0, wire.MaxMachines)
	for _, m := range cs.machinesOf(t.id) {
		options = append(options, cs.option(now, m.ID, t.silent))
	}
	best, others := takeBest(options, bias)
	next := others[cheapest(others)]
	if cs.relief == 0 {
		cs.relief = cs.job.rand.Float64()
	}
	// The next best must still leave a search time for its probe and two waves of asks.
	if next.cost < max(cs.job.Deadline/3, best.cost) && cs.relief < excess(best.rate, next.rate) {
		return next.id
	}
	return best.id
}

// takeBest takes the cheapest of some options out of their slice. Bias, from -1 to 1, favours one of them by up to the
// difference that counts as even, so a random bias spreads requests over those that cost about the same.
func takeBest(options []option, bias float64) (best option, others []option) {
	last := len(options) - 1
	even := evenCost + min(options[cheapest(options)].cost, time.Second)/8
	favoured, lead := &options[last-min(int((bias+1)/2*float64(len(options))), last)], time.Duration(math.Abs(bias)*float64(even))
	favoured.cost -= lead
	at := cheapest(options)
	favoured.cost += lead
	best, options[at] = options[at], options[last]
	return best, options[:last]
}

// cheapest returns the index of the first option that costs least.
func cheapest(options []option) (at int) {
	for i := range options {
		if options[i].cost < options[at].cost {
			at = i
		}
	}
	return at
}

// excess returns the share of the searches that should leave a machine with this rate for one with the other.
func excess(rate, other float64) float64 {
	if rate < hotRate {
		return 0
	}
	return reliefGain * (rate/(rate+other) - 0.5)
}
