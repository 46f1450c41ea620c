package planner

import (
	"time"

	"tidewater/internal/ask"
)

const (
	// maxRounds bounds the asks to one node, whose winners may keep changing.
	maxRounds = 4
	// spareBodies is how many records past its winners a node is asked for again.
	spareBodies = 2
	// distant is a round trip that an analyst would notice.
	distant = 120 * time.Millisecond
	// turnaround is the time allowed for a node's work and queue in one round.
	turnaround = 100 * time.Millisecond
	// hastyBodies is the most records that a search asks for at once only to spare a round its turnaround.
	hastyBodies = 4096
	// One step sends at most stepBytes and stepAsks, so that neither a huge query
	// nor a lack of CPU can keep a search from looking at the clock.
	stepBytes, stepAsks = 1 << 20, 32
	// pressedMargin is how long a process in an overload may have to wait for a CPU.
	pressedMargin = 250 * time.Millisecond
)

// wave is the state of the asking phase.
//
// A reply carries a page of sort keys, and the records of as many as are likely to
// win. A node that wins more is asked again for as many as it won. The second reply
// replaces the first, count and all, so a record written or deleted meanwhile needs
// no special case: the page is merged anew.
type wave struct {
	first  ask.Request // what targets are asked at first
	bodies int         // wanted by that
	unsent []int       // the targets that are next to get it
	// others wait for the scouts, but not past scoutsUntil.
	others      []int
	scoutsUntil time.Duration

	pending int  // targets with an ask on its way
	changed bool // replies have come or gone since the last merge
	// From fetchAt, winners are fetched without waiting for stragglers. At
	// insureAt, just once, so are those that would win if every open ask failed.
	// Both are as late as can be, since most of what they fetch is wasted.
	fetchAt, insureAt time.Duration
	insured           bool
	ends              time.Duration
}

func (s *Search) beginAsking(now time.Duration) {
	s.phase = asking
	w := &s.wave
	chosen, slowest := make([]int, 0, len(s.targets)), time.Duration(0)
	for i := range s.targets {
		if t := &s.targets[i]; t.reason == "" {
			chosen = append(chosen, i)
			slowest = max(slowest, s.planner.cfg.Net.Link(t.id).RTT)
		}
	}
	w.ends = s.lastMoment(now)
	round := slowest + turnaround + 2*s.lag
	w.fetchAt = min(max(w.ends-2*round, min(now+round, w.ends-round), now+slowest), w.ends)
	w.insureAt = max(min(w.fetchAt+round, w.ends-round), w.fetchAt)
	w.changed = true

	n, limit, spare := len(chosen), s.req.Page.Limit, w.ends-now-2*slowest
	w.first.Broad = n > narrow
	switch {
	case spare < 0 || spare < turnaround/2 && n*limit <= hastyBodies || n <= narrow && slowest > distant:
		s.queue(chosen, limit, nil) // a second round would not fit, or would cost more than the bytes
	case n >= scoutFrom && slowest <= distant/4 && now+round <= w.fetchAt:
		s.beginScouting(chosen, now+slowest+scoutWait+3*s.lag)
	default:
		s.beginScouting(chosen, now)
	}
}

// lastMoment returns when to stop waiting. It leaves a little of the deadline
// for writing the reply, and more if this process has to wait for a CPU.
func (s *Search) lastMoment(now time.Duration) time.Duration {
	wait := 3*s.planner.cfg.Lag() + time.Duration(s.planner.pressure(now)*float64(pressedMargin))
	return s.deadline - min(s.req.Deadline/32, 15*time.Millisecond) - min(wait, s.req.Deadline/3)
}

// queue prepares the first ask of some targets.
func (s *Search) queue(targets []int, bodies int, floor *int64) {
	search := ask.Search{Bodies: bodies, Page: s.req.Page, Query: s.query}
	search.Page.Floor = floor
	w := &s.wave
	w.first.Payload, w.bodies, w.unsent = search.Append(nil), bodies, targets
}

// sendFirst sends the first asks that are due. If any are left, it returns when to go on.
func (s *Search) sendFirst(now time.Duration) (next time.Duration, all bool) {
	w := &s.wave
	for bytes := 0; len(w.unsent)+len(w.others) > 0; {
		switch {
		case bytes >= stepBytes:
			return now, false
		case len(w.unsent) > 0:
			s.askTarget(now, w.unsent[0], w.bodies, w.first)
			w.unsent, bytes = w.unsent[1:], bytes+max(len(w.first.Payload), stepBytes/stepAsks)
		case w.pending > 0 && now < w.scoutsUntil:
			return w.scoutsUntil, false
		default:
			s.endScouting()
		}
	}
	return now, true
}

// firstBodies is how many records each of n nodes sends with its first reply, if there is no floor.
// A record costs its owner about a tenth of what a second ask would.
func firstBodies(n, limit int) int {
	if n > narrow {
		return 0
	}
	return min(limit, max(4*limit/max(n, 1), 4))
}

func (s *Search) askTarget(now time.Duration, i, bodies int, req ask.Request) {
	t := &s.targets[i]
	t.asked, t.pending, t.bodies = true, true, bodies
	t.rounds++
	s.wave.pending++
	req.Op, req.After = ask.OpSearch, t.after
	s.send(now, t.id, i, t.silent && t.manifest != nil && t.rounds == 1, req)
}

func (s *Search) onHits(t *target, reply *ask.Reply) error {
	hits, err := ask.ParseHits(reply.Payload, t.archive, &s.req.Page)
	if err != nil {
		return err
	}
	if !t.confirms && s.roster.Includes(reply.Roster) {
		t.confirms = true
		s.confirmed++
	}
	t.hits, t.answered, t.pending = hits, true, false
	s.wave.pending--
	s.wave.changed = true
	return nil
}

// drop gives a target up. The page is then exact over the others.
func (s *Search) drop(t *target, why Reason) {
	if t.pending {
		s.wave.pending--
	}
	t.answered, t.pending, t.reason = false, false, why
	s.wave.changed = true
}

func (s *Search) stepAsking(now time.Duration) (next time.Duration) {
	w := &s.wave
	if sooner := w.ends - s.lastMoment(now); sooner > 0 {
		w.ends, w.fetchAt, w.insureAt = w.ends-sooner, w.fetchAt-sooner, w.insureAt-sooner
	}
	if now >= w.ends {
		s.planner.timedOut(now, now-s.start.Mono)
		for i := range s.calls.list {
			if s.calls.list[i].open {
				s.giveUp(now, i)
			}
		}
		s.conclude()
		return now
	}
	if next, all := s.sendFirst(now); !all {
		return min(next, w.ends)
	}
	for w.changed && (w.pending == 0 || now >= w.fetchAt) {
		w.changed = false
		page := s.merge(func(t *target) bool { return t.answered })
		if s.fetch(now, page); w.pending == 0 && !w.changed {
			s.result, s.phase = page.result(), done
			return now
		}
	}
	if !w.insured && now >= w.insureAt {
		w.insured = true
		s.fetch(now, s.merge(func(t *target) bool { return t.answered && !t.pending }))
	}
	switch {
	case w.changed && now >= w.fetchAt:
		return now
	case now < w.fetchAt:
		return w.fetchAt
	case !w.insured:
		return w.insureAt
	}
	return w.ends
}

// fetch asks again each node that has a winner whose record is not here.
func (s *Search) fetch(now time.Duration, page page) {
	for _, want := range page.lacking() {
		t := &s.targets[want.target]
		switch {
		case t.pending:
		case t.rounds == maxRounds || want.wins <= t.bodies:
			// It was asked for these records, and they were unsound or would not fit a message.
			s.report.oversize = s.report.oversize || want.absent && want.wins <= t.bodies
			s.drop(t, Failed)
		default:
			s.planner.Stats.Refetches.Add(1)
			search := ask.Search{Bodies: min(want.wins+spareBodies, s.req.Page.Limit), Page: s.req.Page, Query: s.query}
			if t.rounds > 1 {
				search.Bodies = s.req.Page.Limit
			}
			s.askTarget(now, want.target, search.Bodies, ask.Request{Payload: search.Append(nil)})
		}
	}
}

// conclude makes the best page of what is here, dropping each node that has a
// winner without its record.
func (s *Search) conclude() {
	for s.phase != done {
		page := s.merge(func(t *target) bool { return t.answered })
		lacking := page.lacking()
		if len(lacking) == 0 {
			s.result, s.phase = page.result(), done
		}
		for _, want := range lacking {
			s.drop(&s.targets[want.target], TimedOut)
		}
	}
}

// abandon discards every answer.
func (s *Search) abandon() {
	for i := range s.targets {
		if t := &s.targets[i]; t.answered {
			s.drop(t, TimedOut)
		}
	}
	s.result = Result{}
}
