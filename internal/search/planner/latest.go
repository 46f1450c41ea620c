package planner

import "time"

// Each target has a latest time to be asked, by its own round trip. It is asked by then, whatever the waves say, unless
// the floor has outranked it.
const (
	// together is how much early something may be done, so that it shares a step with what is due.
	together = 10 * time.Millisecond
	// surveyAfter is how long a search among near members runs before it looks up its targets' round trips. Most end sooner.
	surveyAfter = 60 * time.Millisecond
)

// latest returns when a target must be asked. If it is likely to be needed, that leaves time for a retry. Otherwise, and
// while its proofs are on their way, it leaves time for one try.
func (s *schedule) latest(t *target, likely bool) time.Duration {
	trip := s.tripTo(t)
	last := s.ends - trip - min(turnaround, s.Deadline/4) - 2*s.lag
	switch {
	case t.inquiries > 0 && s.began+trip >= s.ends: // only a proof can help
		return never
	case t.inquiries > 0:
		return max(last, min(t.provedBy, s.ends-trip-waveWait))
	case likely:
		return last - trip
	}
	return last
}

// tripTo returns the round trip to the machine of a target that would be asked.
func (s *schedule) tripTo(t *target) time.Duration {
	if t.trip == 0 {
		t.trip = max(s.net.route(t.id).RTT, 1)
	}
	return t.trip
}

// likely reports whether a target has a fair chance of a record on the page. If bounds are tight, each of the targets
// that are ahead of it has a better record.
func (s *schedule) likely(p prospect) bool {
	return int(p.place) < 2*s.Page.Limit+leaders || !s.tight || p.judgement.Open != 0 && s.worded
}

// takeDue takes the targets whose latest times have come out of the queue, and sets when the next one's will.
func (a *asker) takeDue(now time.Duration, floor int64) []prospect {
	lead := a.timeToSend(a.queue.contenders(floor))
	a.dueAt = never
	return a.queue.take(floor, a.queue.left(), func(p prospect, ahead int) bool {
		at := a.times.latest(p.target, p.bound == unbounded || a.times.likely(p)) - lead
		if at > now+together {
			a.dueAt = min(a.dueAt, at)
		}
		return at <= now+together && ahead < a.queue.left()
	})
}
