package planner

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner/pacing"
	"tidewater/internal/transport/ask"
)

// A node on a poor line hands its wide searches to its own mirror, its deputy, so that only the page crosses that line.
// So does one that halts by habit, and is then held up twice in place of once in each round.
// So does one that has more searches than it can plan, with those that it would refuse.
// It trusts the result as it would its own. No other member is ever a deputy, since one could hide any archive's records.
//
// Owners hold back deletes for as long as they would for the node. The deputy's asks name the node's deadline, which it counts from
// when the order arrived, and it releases their records only when the node has.
const (
	// wide is the fewest targets for which the trip to the mirror pays on a poor line. With halts it pays from more than leaders.
	wide = 24
	// After a mirror has failed, it is handed nothing for deputyRest.
	deputyRest = 2 * time.Second
)

// The subjects of a handover's calls. The roll call is answered at once, so a mirror that has stopped leaves time to plan here.
const (
	theOrder = iota
	theRollCall
)

// handover is the stage that waits for the deputy. If it is done with no result, the other stages follow, and a result that comes late still ends them.
type handover struct {
	*job
	times     pacing.Schedule
	presentBy time.Duration // when the roll call is overdue, or never
	calls     int
	result    *Result
	failure   coverage.Reason
}

func (s *Search) deputyFor(now time.Duration) (id wire.MachineID, path wire.Path, ok bool) {
	j, cfg := &s.job, &s.planner.cfg
	// A node that keeps up refuses for its own sake, and not for the alliance's.
	n, spare := len(s.plan.targets), s.plan.refused && cfg.Admission.KeepsUp(now)
	if !spare && (s.plan.refused || (n < wide || !poor(j.prices.Line)) && (n <= tuned.Leaders || !j.habit.halts)) {
		return id, path, false
	}
	if !cfg.Self.IsFirst() || now < time.Duration(s.planner.deputyRests.Load()) ||
		j.MaxFanout >= 0 || j.Undeleted > 0 || j.ETags || len(j.Why) > 0 {
		return id, path, false
	}
	self, stays := j.roster.ByID(j.self)
	if !stays || len(self.Machines) == 1 || cfg.Disowned != nil && cfg.Disowned(self.Machines[1].ID) {
		return id, path, false
	}
	id = self.Machines[1].ID
	path = cfg.Net.Path(id)
	better := !path.Halting && path.RTT > tuned.CheapTrip && path.RTT < j.Deadline/6
	return id, path, path.State == wire.Up && !poor(path) && (better || spare && path.RTT < j.Deadline/3)
}

// poor reports whether a line is. Behind a router any limit counts, since a line that is seldom full is often found too fast.
func poor(line wire.Path) bool {
	return line.Rate != 0 && (line.Rate < wire.PoorRate || line.OutboundOnly)
}

// handOver sends the search to the deputy, or returns nil if it is better planned here.
func (s *Search) handOver(now time.Duration) *handover {
	deputy, path, ok := s.deputyFor(now)
	if !ok {
		return nil
	}
	h := &handover{job: &s.job, calls: 2, times: s.job.schedule(now), presentBy: now + 2*s.job.patience(path.RTT) + tuned.HedgeSlack + s.job.habit.margin/2}
	o := order{Request: h.Request, Query: h.encoded, Page: h.Page.Append(nil), Roster: h.roster.Version(), Early: h.deadline - h.times.Ends + path.RTT}
	if own := s.plan.find(h.self); own != nil { // the mirror has only the manifest, which may lack the latest writes
		o.Request.After = append(slices.Clip(h.After), Token{Archive: own.archive})
	}
	s.calls.handover = h
	if s.plan.refused { // it would not be planned here in any case
		h.presentBy, h.calls = never, 1
	} else {
		s.calls.call(now, deputy, theRollCall, false, ask.Request{Op: ask.OpPlan})
	}
	s.calls.call(now, deputy, theOrder, false, ask.Request{Op: ask.OpPlan, Linger: h.Linger, Payload: encode(o)})
	return h
}

func (h *handover) step(now time.Duration) (next time.Duration, done bool) {
	next = min(h.hasten(now, &h.times), h.presentBy)
	return next, h.result != nil || h.failure != "" || now >= next
}

func (h *handover) onReply(subject int, reply *ask.Reply) (err error) {
	if h.presentBy = never; subject == theOrder {
		h.result, err = parseResult(reply.Payload, h.MinCoverage)
	}
	return err
}

func (h *handover) onFailure(_ int, why coverage.Reason) { h.failure = why }
func (h *handover) wants(int) bool                       { return true }

// conclude returns the deputy's result, unless it is too late to return records.
func (h *handover) conclude(tooLate bool) Result {
	r := h.result
	if tooLate && len(r.Hits) > 0 {
		r = r.Withheld()
	}
	if h.stats.HandedOver.Add(1); h.Explain {
		r.Coverage.Probes += h.calls
	}
	return *r
}
